"""An S3 that is not ours."""

import logging
import re
import threading
import time

import pytest
from moto.server import create_backend_app
from werkzeug.serving import make_server

from cluster import http


class Moto:
    def __init__(self, name):
        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        self.honours_create_only = True
        self.seconds_per_request = 0
        # Requests wait side by side, but Moto's check of If-None-Match is not atomic.
        self.one_at_a_time = threading.Lock()
        self.s3 = create_backend_app("s3")
        self.server = make_server("127.0.0.1", 0, self.serve, threaded=True)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{self.server.port}"
        self.url = f"{url}/{name}"
        http(self.url, "PUT")
        self.settings = {"bucket.endpoint": url, "bucket.name": name}

    def stored(self):
        return sum(map(int, re.findall(r"<Size>(\d+)</Size>", http(self.url))))

    def serve(self, request, respond):
        if not self.honours_create_only:
            request.pop("HTTP_IF_NONE_MATCH", None)
        time.sleep(self.seconds_per_request)
        with self.one_at_a_time:
            return self.s3(request, respond)


@pytest.fixture
def moto(worker_id, tmp_path):
    # Moto's buckets last as long as the process, so each test needs a name of its own.
    served = Moto(f"{worker_id}-{tmp_path.name.replace('_', '-')}-bucket")
    yield served
    served.server.shutdown()
