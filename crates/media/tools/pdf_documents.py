"""Random invoices, forms, tables and papers. Each label, heading and value is unique in its document."""

import random
import re
from collections import Counter
from dataclasses import dataclass, field
from pydoc_data.topics import topics

KINDS = ["invoice", "form", "table", "paper"]
ENGLISH_WORDS = re.findall(r"\b[a-z]+\b", " ".join(topics.values()))
WORD_COUNTS = Counter(ENGLISH_WORDS)
PROSE_WORDS = [word for word in ENGLISH_WORDS if WORD_COUNTS[word] >= 30]
RARE_WORDS = sorted(word for word, count in WORD_COUNTS.items() if count < 30 and 4 <= len(word) <= 9)


@dataclass
class Paragraph:
    sentences: list[str]


@dataclass
class Fields:
    """Labels with their values. Each producer has its own ways to draw them, of which `variant` selects one."""

    pairs: list[tuple[str, str]]
    variant: int


@dataclass
class Table:
    """The first cell of each row is its label. Each of `groups` heads two columns, from the second on."""

    headings: list[str]
    rows: list[list[str]]
    groups: list[str]
    widths: list[float]
    alignments: list[str]
    heading_alignments: list[str]
    vertical_alignment: str
    rules: str
    padding: int


Block = Paragraph | Fields | Table


@dataclass
class Document:
    title: str
    font_size: int
    is_serif: bool
    is_justified: bool
    column_count: int = 1
    blocks: list[Block] = field(default_factory=list)


class DocumentGenerator:
    def __init__(self, seed: str) -> None:
        self.random = random.Random(seed)
        self.words = self.random.sample(RARE_WORDS, len(RARE_WORDS))
        self.numbers = self.random.sample(range(1000, 999999), 500)

    def build_document(self, kind: str) -> Document:
        choice, randint = self.random.choice, self.random.randint
        document = Document(self.take_words(3), choice([9, 10, 11]), choice([False, True]), choice([False, True]))
        if kind == "invoice":
            document.blocks = [self.build_fields(4), self.build_table(randint(3, 5), False), self.build_fields(3)]
            document.blocks.append(self.build_paragraph())
        elif kind == "form":
            document.blocks = [self.build_fields(randint(3, 9)), self.build_paragraph(), self.build_fields(6)]
        elif kind == "table":
            document.blocks = [self.build_table(randint(3, 7), True), self.build_table(randint(3, 5), False)]
        else:
            document.column_count = choice([2, 2, 2, 3])
            document.blocks = [self.build_paragraph() for _ in range(randint(9, 20))]
            if document.column_count == 2:
                document.blocks.insert(randint(1, 8), self.build_table(3, False, max_label_words=1))
        return document

    def take_words(self, word_count: int) -> str:
        return " ".join(self.words.pop() for _ in range(word_count)).capitalize()

    def take_number(self) -> str:
        number = self.numbers.pop()
        return self.random.choice([f"{number / 100:,.2f}", f"{number / 100:.2f}", str(number)])

    def build_paragraph(self) -> Paragraph:
        lengths = [self.random.randint(8, 24) for _ in range(self.random.randint(3, 7))]
        return Paragraph([" ".join(self.random.choices(PROSE_WORDS, k=count)).capitalize() + "." for count in lengths])

    def build_fields(self, pair_count: int) -> Fields:
        randint, suffix, word_share = (
            self.random.randint,
            self.random.choice(["", ":"]),
            self.random.choice([0, 0.5, 1]),
        )
        pairs = []
        for _ in range(pair_count):
            value = self.take_words(randint(1, 3)) if self.random.random() < word_share else self.take_number()
            pairs.append((self.take_words(randint(1, 4)) + suffix, value if self.random.random() < 0.9 else ""))
        return Fields(pairs, randint(0, 59))

    def build_table(self, column_count: int, may_have_groups: bool, max_label_words: int = 9) -> Table:
        choice, randint = self.random.choice, self.random.randint
        label_words, empty_share = choice([1, min(3, max_label_words), max_label_words]), choice([0, 0.15, 0.4])
        has_notes = column_count in (4, 5) and choice([False, False, True])
        number_count = column_count - 1 - has_notes
        rows = []
        for _ in range(randint(3, 7)):
            cells = [self.take_number() for _ in range(number_count)]
            cells += [self.take_words(randint(1, 6))] * has_notes
            cells = [cell if self.random.random() >= empty_share else "" for cell in cells]
            rows.append([self.take_words(randint(1, label_words)), *cells])
        alignments = ["left", *[choice(["right", "right", "center", "left"])] * number_count, *["left"] * has_notes]
        weights = [2.2, *[1.0] * number_count, *[2.0] * has_notes]
        table_width = 1.0 if column_count > 4 or max_label_words == 1 else choice([0.75, 1.0])
        has_groups = may_have_groups and column_count % 2 == 1 and choice([False, True])
        heading_words = choice([1, 1, 2])
        return Table(
            headings=[self.take_words(randint(1, heading_words)) for _ in range(column_count)],
            rows=rows,
            groups=[self.take_words(1) for _ in range(column_count // 2 * has_groups)],
            widths=[weight / sum(weights) * table_width for weight in weights],
            alignments=alignments,
            heading_alignments=choice([alignments, alignments, ["center"] * column_count, ["left"] * column_count]),
            vertical_alignment=choice(["top", "top", "middle", "bottom"]),
            rules=choice(["none", "rows", "grid", "grid"]),
            padding=choice([1, 3, 5]),
        )
