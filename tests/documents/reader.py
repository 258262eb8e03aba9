"""Follows a document's examples in order, as a reader would.

Blocks of `python`, `sh` and `sql` are run. If a block of `text` comes on the very next line, that
is what the example must print, with `...` for anything. `<!-- not run: REASON -->` on the line
before a block leaves it out, and `<!-- file: NAME -->` has it saved under that name instead.
"""

import doctest
import io
import os
import re
import shlex
import subprocess
from contextlib import ExitStack, redirect_stdout
from pathlib import Path

from tests.local_cluster import BINARY

ROOT = Path(__file__).parents[2]
EXAMPLE = re.compile(
    r"^(?P<excuse><!-- not run: .+? -->\n)?(?:<!-- file: (?P<file>\S+) -->\n)?"
    r"```(?P<language>\w*)\n(?P<code>.*?)^```\n"
    r"(?:```text\n(?P<shown>.*?)^```\n)?",
    re.MULTILINE | re.DOTALL,
)
LOOSELY = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE


class Reader(ExitStack):
    """Works in the current folder. `names` are what the examples may use without making them."""

    def __init__(self, **names):
        super().__init__()
        self.names = names
        self.addresses = {}

    def follow(self, document):
        text = document.read_text()
        examples = [each for each in EXAMPLE.finditer(text) if each["language"]]
        assert examples, f"{document} has no examples"
        for example in examples:
            if example["excuse"]:
                continue
            if example["file"]:
                Path(example["file"]).write_text(example["code"])
                continue
            line = text.count("\n", 0, example.start("code"))
            run = {"python": self._python, "sh": self._shell, "sql": self._sql}[example["language"]]
            # The blank lines give an error the number of its line in the document.
            printed = run("\n" * line + self._readdressed(example["code"]), str(document))
            shown = self._readdressed(example["shown"] or "...")
            assert doctest.OutputChecker().check_output(shown, printed, LOOSELY), (
                f"{document}:{line} shows\n{shown}but printed\n{printed}"
            )

    def serve(self, command):
        """Leaves `skyweave serve` running on free ports, which later examples will use."""
        line = [BINARY, *shlex.split(command)[1:], "--http=127.0.0.1:0"]
        process = self.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE, text=True))
        self.callback(process.kill)
        printed = ""
        while "\ntoken" not in printed:
            printed += (more := process.stdout.readline())
            assert more, f"{command.strip()} has ended"
        http, flight = (re.search(f"{kind}://[0-9.:]+", printed)[0] for kind in ("http", "grpc"))
        self.addresses = {"http://127.0.0.1:7180": http, "grpc://host:port": flight}
        self.names["token"] = printed.split()[-1]
        return printed

    def _readdressed(self, text):
        for written, real in self.addresses.items():
            text = text.replace(written, real)
        return text

    def _python(self, code, source):
        with redirect_stdout(io.StringIO()) as printed:
            exec(compile(code, source, "exec"), self.names)
        return printed.getvalue()

    def _shell(self, code, source):
        if code.lstrip().startswith("skyweave serve"):
            return self.serve(code)
        environment = os.environ | {"PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
        line = ["bash", "-e", "-c", code, source]
        done = subprocess.run(line, env=environment, stdout=subprocess.PIPE, text=True, check=True)
        return done.stdout

    def _sql(self, code, _source):
        return self.names["sky"].sql(code).to_pandas().to_string(index=False)
