"""An OpenID Connect provider on loopback. `openssl` makes its signatures, so they owe nothing to Weir's code."""

import base64
import contextlib
import json
import re
import ssl
import subprocess
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

ALGORITHMS = ["RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "EdDSA"]


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(words: str, given: bytes = b"") -> bytes:
    return subprocess.run(["openssl", *words.split()], input=given, capture_output=True, check=True).stdout


class Key:
    def __init__(self, folder: Path, algorithm: str = "RS256") -> None:
        self.algorithm, self.file = algorithm, folder / uuid.uuid4().hex
        curve = f"P-{algorithm[2:]}"
        kind = {"ES": f"ec -pkeyopt ec_paramgen_curve:{curve}", "Ed": "ed25519"}.get(algorithm[:2], "rsa")
        openssl(f"genpkey -algorithm {kind} -out {self.file}")
        der = openssl(f"pkey -pubout -outform der -in {self.file}")
        if kind == "rsa":
            self.public = {"kty": "RSA", "n": encode(der[-262:-5]), "e": "AQAB"}  # With the zero for its sign.
        elif kind == "ed25519":
            self.public = {"kty": "OKP", "crv": "Ed25519", "x": encode(der[-32:])}
        else:
            size = int(algorithm[2:]) // 8
            self.public = {"kty": "EC", "crv": curve, "x": encode(der[-2 * size : -size]), "y": encode(der[-size:])}
        self.public |= {"kid": self.file.name, "alg": algorithm}

    def sign(self, message: bytes) -> bytes:
        family, bits = self.algorithm[:2], self.algorithm[2:]
        if family == "Ed":
            self.file.with_suffix(".message").write_bytes(message)
            return openssl(f"pkeyutl -sign -rawin -inkey {self.file} -in {self.file}.message")
        padding = "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest" if family == "PS" else ""
        signature = openssl(f"dgst -sha{bits} {padding} -sign {self.file}", message)
        if family != "ES":
            return signature
        numbers = re.findall(rb"INTEGER +:(\w+)", openssl("asn1parse -inform der", signature))
        return b"".join(int(number, 16).to_bytes(int(bits) // 8) for number in numbers)


class Provider(ThreadingHTTPServer):
    """It gives any client a token for the name that it asks with. `tls` is a certificate's file and its key's."""

    def __init__(self, folder: Path, tls: tuple[str, str] | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        if tls:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(*tls)
            self.socket = context.wrap_socket(self.socket, server_side=True)
        self.issuer = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}/fleet"
        self.keys, self.is_down = [Key(folder)], False
        self.lifetimes: dict[str, int] = {}
        self.fetches = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def token(self, user: str, key: Key | None = None, header: dict[str, str] | None = None, **claims: object) -> str:
        key, now = key or self.keys[0], int(time.time())
        usual = {"iss": self.issuer, "aud": "weir", "sub": user, "iat": now, "exp": now + self.lifetimes.get(user, 3600)}
        parts = {"alg": key.algorithm, "kid": key.public["kid"]} | (header or {}), usual | claims
        signed = ".".join(encode(json.dumps(part).encode()) for part in parts)
        return f"{signed}.{encode(key.sign(signed.encode()))}"


class Handler(BaseHTTPRequestHandler):
    server: Provider

    def do_GET(self) -> None:
        provider = self.server
        provider.fetches += self.path == "/fleet/keys"
        pages = {
            "/fleet/.well-known/openid-configuration": {"issuer": provider.issuer, "jwks_uri": f"{provider.issuer}/keys"},
            "/fleet/keys": {"keys": [key.public for key in provider.keys]},
        }
        self.answer(pages[self.path])

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        user = base64.b64decode(self.headers["Authorization"].split()[1]).decode().split(":")[0]
        self.answer({"access_token": self.server.token(user), "token_type": "Bearer"})

    def answer(self, page: object) -> None:
        body = json.dumps(page).encode()
        self.send_response(503 if self.server.is_down else 200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        with contextlib.suppress(OSError):  # Its client may have been killed.
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, format: str, *arguments: object) -> None:
        pass
