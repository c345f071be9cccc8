"""What Weir leaves out reaches each client's user as an error that names it: no `EOF`, and no silence."""

import re

import pytest

from stock import CLIENTS

pytestmark = pytest.mark.weir_only

# For each mode, what the error must say, and the clients that have a call for it.
LEFT_OUT = {
    "transact": ("transaction", "java confluent-kafka kafka-python aiokafka franz-go sarama kafka-go kafkajs"),
    "share": ("share.?group", "java confluent-kafka franz-go"),
    "quota": ("quotas", "java sarama kafka-go"),
    "reassign": ("reassign", "java kafka-python sarama kafka-go kafkajs"),
    "elect": ("elect", "java confluent-kafka kafka-python sarama kafka-go"),
    "old_format": ("message.?format", "kcat kafka-python franz-go sarama"),
    "old_fetch": ("message.?format", "sarama"),
}
CASES = [
    pytest.param(client, mode, words, id=f"{mode}-{client.name}")
    for mode, (words, names) in LEFT_OUT.items()
    for client in CLIENTS
    if client.name in names.split()
]


@pytest.mark.parametrize("client, mode, words", CASES)
def test_what_is_left_out_is_refused_by_name(topic, tmp_path, client, mode, words):
    with open(tmp_path / "said", "w") as said:
        assert topic.start(client, mode, stderr=said).exit_code() != 0
    # Lines of a stack trace are indented, and name the call whatever the error was.
    lines = (tmp_path / "said").read_text().lower().splitlines()
    print(said := "\n".join(line for line in lines if not line.startswith((" ", "\t"))))
    assert re.search(words, said)
    assert not re.search(r"timeout(?!_ms)|timed out|\beof\b|disconnect", said)
