"""A sarama application whose commit is refused (P7) must come to an end.

Its PartitionOffsetManager sends a refused offset again every second, and `Close` waits for that to succeed.
"""

import shutil
import subprocess

import pytest

from cluster import ROOT, SMALL_LOG

PROGRAM = """package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/IBM/sarama"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	config.Metadata.Retry.Max = 40
	client := must(sarama.NewClient(strings.Split(os.Args[1], ","), config))
	producer := must(sarama.NewSyncProducerFromClient(client))
	for i := 0; i < 10; i++ {
		_, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: "scans", Value: sarama.StringEncoder("scan")})
		must(0, err)
	}
	for _, offset := range []int64{8, must(strconv.ParseInt(os.Args[2], 10, 64))} {
		partition := must(must(sarama.NewOffsetManagerFromClient("vans", client)).ManagePartition("scans", 0))
		partition.MarkOffset(offset, "")
		partition.ResetOffset(offset, "")
		closed := make(chan error)
		go func() { closed <- partition.Close() }()
		select {
		case <-closed:
			fmt.Println("closed")
		case <-time.After(30 * time.Second):
			fmt.Println("hung")
		}
	}
}
"""


@pytest.mark.weir_only
@pytest.mark.xfail(strict=True, raises=pytest.RaisesExc(AssertionError, match="hangs"), reason="sarama sends a refused commit again for ever")
@pytest.mark.parametrize("offset", [2])
def test_sarama_can_close_after_a_refused_commit(start_cluster, tmp_path, offset):
    for name in "go.mod", "go.sum":
        shutil.copy(ROOT / "tests/clients/programs/go" / name, tmp_path)
    (tmp_path / "main.go").write_text(PROGRAM)
    subprocess.run(["go", "build", "-o", "closing", "main.go"], cwd=tmp_path, check=True)
    cluster = start_cluster(settings=SMALL_LOG)
    cluster.wait_in_sync()
    command = [tmp_path / "closing", cluster.bootstrap, str(offset)]
    accepted, refused = subprocess.check_output(command, text=True, timeout=100).split()
    assert accepted == "closed"

    assert refused == "closed", "Close() hangs"
