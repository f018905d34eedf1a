#!/usr/bin/env python3
"""Counts the values that PDF readers misplace, the sentences that they break, and the tokens of their texts.

It needs the programs chromium, soffice, pdflatex and pdftotext, and the packages reportlab and tokenizers.
A value is misplaced if it is missing, if the nearest label is another row's, or if it is below another heading.
"""

import argparse
import base64
import json
import re
import subprocess
from collections import Counter, defaultdict
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from pdf_documents import KINDS, DocumentGenerator
from pdf_producers import PRODUCERS
from tokenizers import Tokenizer

EXTRACT_TEXT_TASK, LIMIT_BYTES = 2, 1 << 30
WORD_PATTERN = re.compile(r"[A-Za-z]+|\d[\d,]*(?:\.\d+)?")


@dataclass
class Word:
    line_index: int
    paragraph_index: int
    start: int
    end: int
    line: str


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def extract_text(reader: str, path: Path) -> str:
    if reader == "pdftotext":
        return subprocess.run([reader, "-layout", path, "-"], check=True, capture_output=True, text=True).stdout
    file = base64.b64encode(path.read_bytes())
    header = b"".join(map(encode_varint, [EXTRACT_TEXT_TASK, LIMIT_BYTES, LIMIT_BYTES, len(file)]))
    return subprocess.run(
        [reader, "media-worker"], input=header + file, check=True, capture_output=True
    ).stdout.decode()


class LocatedText:
    def __init__(self, text: str) -> None:
        self.words: dict[str, Word] = {}
        paragraph_index = 0
        for index, line in enumerate(text.replace("<br>", " ").split("\n")):
            paragraph_index += not line.strip()
            for match in WORD_PATTERN.finditer(line):
                self.words[match[0].lower()] = Word(index, paragraph_index, match.start(), match.end(), line)

    def find_words(self, text: str) -> list[Word]:
        return [self.words[word] for word in WORD_PATTERN.findall(text.lower()) if word in self.words]

    def find_label(self, value: Word, labels: list[str]) -> int | None:
        """The index of the only nearest label. One that no blank line separates from `value` is nearer."""

        def measure_distance(word: Word) -> tuple[bool, int]:
            return word.paragraph_index != value.paragraph_index, abs(word.line_index - value.line_index)

        return find_minimum([min(map(measure_distance, self.find_words(each)), default=(True, 999)) for each in labels])

    def find_heading(self, value: list[Word], headings: list[str]) -> int | None:
        """By the index of its field if tabs separate them, and otherwise by the position of its characters."""
        line = value[0].line
        start, end = value[0].start, max(word.end for word in value if word.line_index == value[0].line_index)

        def measure_distance(word: Word) -> tuple[bool, int]:
            if "\t" in word.line or "\t" in line:
                return word.line.count("\t", 0, word.start) != line.count("\t", 0, start), 0
            gap = max(word.start - end, start - word.end)
            return "|" in line[min(end, word.end) : max(start, word.start)], gap

        distances = [min(map(measure_distance, self.find_words(each)), default=(True, 999)) for each in headings]
        return find_minimum(distances) if not min(distances)[0] else None


def find_minimum(values: list[tuple[bool, int]]) -> int | None:
    return values.index(min(values)) if values.count(min(values)) == 1 else None


def list_misplaced_values(text: LocatedText, rows: list[list[str]], headings: list[str]) -> list[str]:
    def is_misplaced(row_index: int, column_index: int) -> bool:
        words = text.find_words(rows[row_index][column_index])
        return (
            not words
            or text.find_label(words[0], [row[0] for row in rows]) != row_index
            or (bool(headings) and text.find_heading(words, headings) != column_index)
        )

    cells = [(index, column) for index, row in enumerate(rows) for column in range(1, len(row)) if row[column]]
    return [rows[index][column] for index, column in cells if is_misplaced(index, column)]


def count_errors(text: str, blocks: list[dict[str, Any]]) -> Counter[str]:
    counts: Counter[str] = Counter()
    located_text, letters = LocatedText(text), re.sub(r"[\s-]|\[Page \d+]|\d", "", text)
    for block in blocks:
        rows, sentences = block.get("rows", block.get("pairs", [])), block.get("sentences", [])
        counts["values"] += sum(bool(cell) for row in rows for cell in row[1:])
        counts["misplaced"] += len(list_misplaced_values(located_text, rows, block.get("headings", [])))
        counts["sentences"] += len(sentences)
        counts["broken"] += sum(sentence.replace(" ", "") not in letters for sentence in sentences)
    return counts


def generate_corpus(directory: Path, seed: str, document_count: int) -> list[Path]:
    """Keeps the files that exist."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = []
    for producer, print_document in PRODUCERS.items():
        for kind in KINDS[:-1] if producer == "calc" else KINDS:
            for index in range(document_count):
                paths.append(path := directory / f"{producer}-{kind}-{seed}-{index}.pdf")
                if not path.with_suffix(".json").exists():
                    document = DocumentGenerator(path.stem).build_document(kind)
                    print_document(document, path)
                    path.with_suffix(".json").write_text(json.dumps(asdict(document)["blocks"]))
    return paths


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("readers", nargs="*", help="`layerpool` executables, or `pdftotext`")
    parser.add_argument("--directory", type=Path, required=True, help="where the corpus is kept")
    parser.add_argument("--tokenizer", required=True, help="a tokenizer.json")
    parser.add_argument("--seed", default="tuning")
    parser.add_argument("--count", type=int, default=8, help="documents of each kind from each producer")
    options = parser.parse_args()
    paths = generate_corpus(options.directory.resolve(), options.seed, options.count)
    tokenizer = Tokenizer.from_file(options.tokenizer)
    for reader in options.readers:
        totals: dict[str, Counter[str]] = defaultdict(Counter)
        for path in paths:
            text = extract_text(reader, path)
            counts = count_errors(text, json.loads(path.with_suffix(".json").read_text()))
            counts["tokens"] = len(tokenizer.encode(text))
            for group in ["all", *path.stem.split("-")[:2]]:
                totals[group].update(counts)
        print(reader)
        for group in [*KINDS, *PRODUCERS, "all"]:
            template = "{misplaced:5} of {values:5} values misplaced, {broken:4} of {sentences:4} sentences broken"
            print(f"  {group:10}{template.format_map(totals[group])}, {totals[group]['tokens']:7} tokens")


if __name__ == "__main__":
    main()
