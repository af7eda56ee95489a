"""A store's PostgreSQL server, loaded with the sales of a generated store."""

import os
import shutil
import subprocess
from pathlib import Path

import psycopg

SETTINGS = (
    "listen_addresses=127.0.0.1 unix_socket_directories= fsync=off shared_buffers=512MB maintenance_work_mem=512MB work_mem=64MB"
    " max_wal_size=1GB max_slot_wal_keep_size=10GB jit=off"
)
SALES_KEY = "receipt_id, line_number"


class StoreDatabase:
    def __init__(self, directory: Path, binary_directory: Path, port: int, cpus: str) -> None:
        self.directory = directory.resolve()
        self.binary_directory = binary_directory
        self.port = port
        self.cpus = cpus
        self.url = f"postgresql://owner@127.0.0.1:{port}/postgres"
        # PostgreSQL refuses to run as root.
        self.user = "postgres" if os.geteuid() == 0 else None

    def run_program(self, name: str, *arguments: object) -> None:
        command = ["taskset", "-c", self.cpus, self.binary_directory / name, "-D", self.directory, *map(str, arguments)]
        subprocess.run(command, user=self.user, cwd="/", stdout=subprocess.DEVNULL, check=True)

    def start(self, settings: str = "wal_level=logical") -> None:
        options = " ".join(f"--{setting}" for setting in f"port={self.port} {SETTINGS} {settings}".split())
        self.run_program("pg_ctl", "start", "-w", "-l", self.directory / "server.log", "-o", options)

    def stop(self) -> None:
        self.run_program("pg_ctl", "stop", "-m", "fast", "-t", 600)

    def connect(self) -> psycopg.Connection:
        return psycopg.connect(self.url, autocommit=True)

    def execute(self, sql: str) -> int:
        """Returns the number of affected rows."""
        with self.connect() as connection:
            return connection.execute(sql).rowcount

    def query_rows(self, sql: str) -> list[list[str]]:
        with self.connect() as connection:
            return [list(map(str, row)) for row in connection.execute(sql)]

    def drop_slots(self) -> None:
        with self.connect() as connection:
            while connection.execute("SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots").rowcount:
                try:
                    connection.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
                    return
                except psycopg.errors.ObjectInUse:
                    continue

    def create(self, schema_file: Path, sales_file: Path, installation: Path) -> None:
        """The sales table gets its primary key and a BRIN index on its date. The other tables stay empty."""
        self.directory.mkdir(parents=True)
        if self.user:
            shutil.chown(self.directory, self.user)
        self.run_program("initdb", "--username=owner", "--auth=trust", "--no-sync", "--encoding=UTF8", "--locale=C")
        self.start("wal_level=minimal max_wal_senders=0")
        java = [Path(os.environ["JAVA_HOME"]) / "bin/java", "--enable-native-access=ALL-UNNAMED", "-Xmx512m"]
        libraries = ["-cp", f"{installation}/lib/*", f"-Djava.library.path={installation}/lib/{os.uname().machine}"]
        command = [*java, *libraries, Path(__file__).with_name("ParquetToCsv.java"), sales_file]
        try:
            with self.connect() as connection, connection.transaction():
                connection.execute(schema_file.read_text())
                connection.execute("ALTER TABLE sales DROP CONSTRAINT sales_pkey")
                with subprocess.Popen(command, stdout=subprocess.PIPE) as converter:
                    with connection.cursor().copy("COPY sales FROM STDIN (FORMAT csv, FREEZE)") as copy:
                        while block := converter.stdout.read(1 << 16):
                            copy.write(block)
                if converter.returncode != 0:
                    raise RuntimeError(f"Converting file={sales_file} exited with {converter.returncode}")
                connection.execute(f"ALTER TABLE sales ADD PRIMARY KEY ({SALES_KEY}); CREATE INDEX ON sales USING brin (sale_date)")
                connection.execute("ANALYZE sales")
        finally:
            self.stop()
