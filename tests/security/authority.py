"""A certificate authority, which is `openssl ca` in a folder."""

import subprocess
import uuid
from pathlib import Path

CONFIGURATION = """
[ca]
default_ca = own
[own]
certificate = ca.pem
private_key = ca.key
database = issued
new_certs_dir = .
rand_serial = yes
crlnumber = crlnumber
default_md = sha256
default_days = 30
default_crl_days = 30
unique_subject = no
policy = anything
x509_extensions = client
[anything]
organizationName = optional
organizationalUnitName = optional
commonName = optional
emailAddress = optional
[client]
extendedKeyUsage = clientAuth
[server]
extendedKeyUsage = serverAuth
[signer]
basicConstraints = critical,CA:TRUE
keyUsage = keyCertSign,cRLSign
[constrained]
basicConstraints = critical,CA:TRUE
nameConstraints = critical,permitted;dirName:vans
[vans]
OU = Vans
[no_signer]
basicConstraints = critical,CA:TRUE
keyUsage = digitalSignature,cRLSign
"""
P256 = "ec -pkeyopt ec_paramgen_curve:P-256"


class Authority:
    """By default all have one name, so clients offer another's certificates too, and only the signature tells."""

    def __init__(self, folder: Path, name: str = "Fleet", key: str = P256) -> None:
        self.folder, self.certificate, self.crl = folder, folder / "ca.pem", folder / "crl.pem"
        folder.mkdir()
        for file, text in {"ca.cnf": CONFIGURATION, "issued": "", "crlnumber": "01"}.items():
            (folder / file).write_text(text)
        self.openssl(f"req -x509 -newkey {key} -nodes -subj /CN={name} -keyout ca.key -out ca.pem")
        self.publish()

    def openssl(self, words: str, *more: str) -> str:
        command = ["openssl", *words.split(), *more]
        done = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def issue(self, subject: str, flags: str = "", key: str = P256) -> str:
        """Returns the path of a file with both the key and the certificate."""
        file = self.folder / f"{uuid.uuid4().hex}.both"
        self.openssl(f"req -newkey {key} -nodes -utf8 -keyout {file.name} -out request -subj", subject)
        file.write_text(file.read_text() + self.openssl(f"ca -config ca.cnf -batch -notext -in request {flags}"))
        return str(file)

    def intermediate(self, name: str, extensions: str = "signer") -> "Authority":
        below = Authority(self.folder.with_name(name), name)
        self.openssl(f"req -new -key {below.folder}/ca.key -subj /CN={name} -out request")
        self.openssl(f"ca -config ca.cnf -batch -notext -in request -extensions {extensions} -out {below.certificate}")
        return below

    def issue_with_chain(self, subject: str) -> str:
        file = Path(self.issue(subject))
        file.write_text(file.read_text() + self.certificate.read_text())
        return str(file)

    def own(self) -> str:
        """Likewise, for its own."""
        (file := self.folder / "own.both").write_text((self.folder / "ca.key").read_text() + self.certificate.read_text())
        return str(file)

    def revoke(self, certificate: str) -> None:
        self.openssl("ca -config ca.cnf -revoke", certificate)
        self.publish()

    def publish(self) -> None:
        self.openssl("ca -config ca.cnf -gencrl -out crl.pem")
