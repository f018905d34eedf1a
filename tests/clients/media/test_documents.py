"""Plain text and PDFs through the SDKs of OpenAI and Anthropic."""

import base64
import io
import os
import re
import subprocess
import zlib

import anthropic
import openai
import pytest
from local_cluster import LocalCluster
from PIL import Image

OPTIONS = {"model": "any", "extra_body": {"seed": 1}}
QUESTION = "What does it cost?"
HTML = """<meta charset=utf-8><h2>Office fit-out</h2><p>Café tables: <b>oak</b>, 1,200 €<br>AVAILABLE today</p>
<table style="break-before: page"><tr><td>Chair<td>40<tr><td>Lamp<td>7</table>"""
PDF_TEXT = "[Page 1]\nOffice fit-out\n\nCafé tables: oak, 1,200 €\nAVAILABLE today\n\n[Page 2]\nChair  40\nLamp   7"
# Those of fonts-liberation and fonts-dejavu-core. Another font, such as one for formulas, changes Chromium's layout.
FONT_FAMILIES = [
    "Liberation Sans",
    "Liberation Serif",
    "Liberation Mono",
    "DejaVu Sans",
    "DejaVu Serif",
    "DejaVu Sans Mono",
]
FONT_PATTERN = "<pattern><patelt name='family'><string>{}</string></patelt></pattern>"
FONT_CONFIG = f"""<fontconfig><include>/etc/fonts/fonts.conf</include><selectfont>
<rejectfont><pattern><patelt name="scalable"><bool>true</bool></patelt></pattern></rejectfont>
<acceptfont>{"".join(map(FONT_PATTERN.format, FONT_FAMILIES))}</acceptfont></selectfont></fontconfig>"""


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("documents")) as cluster:
        yield cluster.start_nodes(["100MB"], "--model", "synthetic:micro", "--context", 1024, "--sessions", 1)[0]


@pytest.fixture(scope="module")
def pdf(tmp_path_factory):
    return print_pdf(tmp_path_factory.mktemp("pdf"), HTML)


def print_pdf(directory, html):
    (directory / "a.html").write_text(html)
    options = ["--headless", "--no-sandbox", "--disable-background-networking", f"--user-data-dir={directory}"]
    command = ["chromium", *options, "--no-pdf-header-footer", "--print-to-pdf=a.pdf", (directory / "a.html").as_uri()]
    (directory / "fonts.conf").write_text(FONT_CONFIG)
    environment = os.environ | {"FONTCONFIG_FILE": str(directory / "fonts.conf")}
    subprocess.run(command, cwd=directory, env=environment, check=True, capture_output=True, timeout=60)
    return (directory / "a.pdf").read_bytes()


def build_pdf(content, annotations=b""):
    """It lacks a cross-reference table, as damaged files do."""
    stream = zlib.compress(content, 1)
    objects = [
        b"<</Type/Catalog/Pages 2 0 R>>",
        b"<</Type/Pages/Kids[3 0 R]/Count 1>>",
        b"<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 4 0 R/Resources<</Font<</F 5 0 R>>>>"
        b"/Annots[%s]>>" % annotations,
        b"<</Filter/FlateDecode/Length %d>>stream\n%s\nendstream" % (len(stream), stream),
        b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
    ]
    body = b"".join(b"%d 0 obj\n%s\nendobj\n" % entry for entry in enumerate(objects, 1))
    return b"%PDF-1.4\n" + body + b"trailer<</Root 1 0 R>>"


def build_file_part(file, filename="quote"):
    data = f"data:application/pdf;base64,{base64.b64encode(file).decode()}"
    return {"type": "file", "file": {"filename": filename, "file_data": data}}


def build_document_block(file):
    source = {"type": "base64", "media_type": "application/pdf", "data": base64.b64encode(file).decode()}
    return {"type": "document", "title": "quote", "source": source}


def generate_chat_answer(node, part):
    messages = [{"role": "user", "content": [part, {"type": "text", "text": QUESTION}]}]
    response = node.openai.chat.completions.create(messages=messages, max_tokens=40, **OPTIONS)
    return response.usage.prompt_tokens, response.choices[0].message.content


def generate_message_answer(node, block):
    messages = [{"role": "user", "content": [block, {"type": "text", "text": QUESTION}]}]
    message = node.anthropic.messages.create(messages=messages, max_tokens=40, **OPTIONS)
    return node.anthropic.messages.count_tokens(model="any", messages=messages).input_tokens, message.content[0].text


def generate_expected_answer(node, text):
    return generate_chat_answer(node, {"type": "text", "text": f'<file name="quote">\n{text}\n</file>'})


def extract_text(node, file):
    items = [{"role": "user", "content": [{"type": "input_file"} | build_file_part(file)["file"]]}]
    return node.openai.post(f"{node.url}/chat/document", body={"input": items}, cast_to=object)["text"]


def test_pdf_becomes_its_text_in_all_protocols(node, pdf):
    expected = generate_expected_answer(node, PDF_TEXT)
    content = [{"type": "input_file"} | build_file_part(pdf)["file"], {"type": "input_text", "text": QUESTION}]
    items = [{"role": "user", "content": content}]
    assert node.openai.post(f"{node.url}/chat/document", body={"input": items}, cast_to=object) == {"text": PDF_TEXT}
    response = node.openai.responses.create(input=items, max_output_tokens=40, **OPTIONS)
    assert (response.usage.input_tokens, response.output_text) == expected
    assert generate_chat_answer(node, build_file_part(pdf)) == expected
    assert generate_message_answer(node, build_document_block(pdf)) == expected


def test_positions_separate_words_and_stroked_text_appears_once(node):
    file = build_pdf(b"BT /F 12 Tf 2 Tr 72 700 Td [(O) 40 (ak) -280 (desk)] TJ 0 -14 Td 3 Tc (WIDE TITLE) Tj ET")
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(
        node, "[Page 1]\nOak desk\nWIDE TITLE"
    )


def test_exponents_and_overprinting_leave_numbers_intact(node):
    file = build_pdf(b"BT /F 12 Tf 72 700 Td (100) Tj 4 Ts (3) Tj 0 Ts 0 -14 Td (125) Tj 0.3 0 Td (125) Tj ET")
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(node, "[Page 1]\n100^3\n125")


@pytest.mark.parametrize(
    ("direction", "lines"),
    [
        ("rtl", ["המחיר הוא 1,200 שקלים (כולל הובלה).", "שולחן Oak Desk חדש", "שָׁלוֹם עוֹלָם"]),
        ("rtl", ["السلام عليكم، السعر 1,200 دينار (مع التوصيل).", "موعد التسليم 2027-01-15", "خصم 25% على الطاولات"]),
        ("ltr", ["The sign says שלום עולם in Hebrew."]),
    ],
)
def test_right_to_left_text_has_its_logical_order(node, tmp_path, direction, lines):
    file = print_pdf(tmp_path, f"<meta charset=utf-8><p dir={direction}>{'<br>'.join(lines)}")
    assert extract_text(node, file).splitlines() == ["[Page 1]", *lines]


def test_code_keeps_its_indentation_and_a_table_its_empty_cells(node, tmp_path):
    code = "def f(x):\n    if x:\n        return  1\n    return 2"
    table = "<table style='break-before: page'><tr><td><td>Oak<td>Ash<tr><td>Low chair<td><td>40<tr><td>Lamp<td>7<td>"
    file = print_pdf(tmp_path, f"<pre>{code}</pre>{table}")
    expected_table = "           Oak  Ash\nLow chair       40\nLamp       7"
    assert extract_text(node, file) == f"[Page 1]\n{code}\n\n[Page 2]\n{expected_table}"


def test_form_fields_and_comments_are_beside_their_labels(node):
    content = b"BT /F 12 Tf 20 TL 72 700 Td (Client) Tj (Rush) ' (Wood) ' (Size) ' (Notes) ' (Total 90) ' ET"
    radio_button = b"/Subtype/Widget/Parent<</FT/Btn/Ff 32768/T(size)/V/L>>"
    annotations = [
        (200, 680, b"/Subtype/Widget/FT/Btn/T(rush)/V/Yes/AS/Yes"),
        (200, 700, b"/Subtype/Widget/FT/Tx/T(f1)/TU(Name)/V<FEFF005A006F00EB>"),
        (200, 660, b"/Subtype/Widget/FT/Ch/T(wood)/Opt[[(1)(Ash)][(2)(Oak)]]/V(2)"),
        (200, 640, radio_button + b"/TU(Small)/AS/Off"),
        (250, 640, radio_button + b"/TU(Large)/AS/L"),
        (200, 620, b"/Subtype/Widget/FT/Tx/T(notes)"),
        (300, 620, b"/Subtype/Widget/FT/Tx/T(hidden)/V(secret)/F 2"),
        (200, 600, rb"/Subtype/Text/Contents(In \240?)"),
    ]
    array = b"".join(b"<</Rect[%d %d %d %d]%s>>" % (x, y - 3, x + 49, y + 12, rest) for x, y, rest in annotations)
    assert extract_rows(node, build_pdf(content, array)) == [
        "Client\t[Name: Zoë]",
        "Rush\t[rush: checked]",
        "Wood\t[wood: Oak]",
        "Size\t[Small: not checked] [Large: checked]",
        "Notes\t[notes: ]",
        "Total 90\t[Comment: In €?]",
    ]


def draw_text(x, y, text, font_size=12):
    return b"BT /F %g Tf %g %g Td (%s) Tj ET " % (font_size, x, y, text)


def extract_lines(node, file):
    """Without their positions."""
    return [" ".join(line.split()) for line in extract_text(node, file).splitlines()[1:] if line]


def convert_to_rows(text, heading_index=0):
    """Each line of `text` with tabs, by the nearest cell of the line at `heading_index` that no rule separates."""
    lines = [line for line in text.splitlines() if line and not line.startswith("[Page")]
    cells = [list(re.finditer(r"[^\s|]+( [^\s|]+)*", line)) for line in lines]

    def convert_row(row):
        texts = [[] for _ in cells[heading_index]]
        for cell in row:
            gaps = [(min(cell.end(), each.end()), max(cell.start(), each.start())) for each in cells[heading_index]]
            distances = [("|" in cell.string[start:end], end - start) for start, end in gaps]
            assert distances.count(min(distances)) == 1, text
            texts[distances.index(min(distances))].append(cell[0])
        return "\t".join(map(" ".join, texts)).rstrip("\t")

    return list(map(convert_row, cells))


def extract_rows(node, file, heading_index=0):
    return convert_to_rows(extract_text(node, file), heading_index)


@pytest.mark.parametrize(
    ("html", "expected"),
    [
        ("<h1 style='font: 32px Liberation Sans; letter-spacing: -0.08em'>Villa Hawaii 111", ["Villa Hawaii 111"]),
        ("Total <span style='text-shadow: 3px 3px gray'>1100 in full</span> euros", ["Total 1100 in full euros"]),
        ("Add 10<sup style='position: relative'>-6</sup> g, or 2<sup>n</sup>.<p>End", ["Add 10^-6 g, or 2^n.", "End"]),
        ("Pay <b style='position: relative'>125</b> euros", ["Pay 125 euros"]),
        ("<p style='height: 18px; overflow: hidden'>Shown<br><br>Clipped</p>", ["Shown"]),
        (
            "Paper <span style='color: white'>blank</span><p style='color: white; background: navy'>Ink",
            ["Paper", "Ink"],
        ),
    ],
)
def test_text_is_read_as_chromium_shows_it(node, tmp_path, html, expected):
    assert extract_lines(node, print_pdf(tmp_path, html)) == expected


@pytest.mark.parametrize("column_count", [2, 5])
def test_columns_of_prose_stay_apart(node, tmp_path, column_count):
    words = [f"word{chr(97 + index // 26)}{chr(97 + index % 26)}" for index in range(120)]
    assert (
        extract_text(node, print_pdf(tmp_path, f"<p style='columns: {column_count}'>{' '.join(words)}")).split()[2:]
        == words
    )


COVER = b"1 g 70 695 100 20 re f 0 g "
FRACTION = draw_text(72, 700, b"Add 2") + draw_text(106, 705, b"3", 8) + draw_text(106, 696, b"4", 8)
LABELS = draw_text(72, 700, b"Deposit") + draw_text(72, 680, b"Budget: ________ EUR") + draw_text(72, 660, b"Discount")


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (draw_text(72, 700, b"Total 120") + COVER + draw_text(72, 700, b"Total 450"), ["Total 450"]),
        (draw_text(72, 700, b"Total 120") + draw_text(700, 700, b"Old price"), ["Total 120"]),
        (b"BT /F 12 Tf 72 700 Td [(1) -250 (3) -250 (5)] TJ 0 -14 Td 4 Tc (a7) Tj ET", ["1 3 5", "a 7"]),
        (FRACTION + b"106 702.8 4.5 0.4 re f " + draw_text(114, 700, b"cups"), ["Add 2 3/4 cups"]),
        (rb"BT /F 12 Tf 72 700 Td [(Andr) -111 (\302) 444 (e)] TJ ET", ["André"]),
        (
            LABELS + draw_text(120, 682, b"900") + draw_text(200, 660, b"30"),
            ["Deposit", "Budget: 900_____ EUR", "Discount 30"],
        ),
        (draw_text(72, 700, b"Sum") + b"/Span<</ActualText(88)>> BDC 100 700 14 9 re f EMC", ["Sum 88"]),
        (b"40 w 100 650 m 100 750 l S 1 g " + draw_text(85, 700, b"42"), ["42"]),
        (draw_text(72, 700, b"so") + draw_text(88, 710, b"v") + draw_text(96, 700, b"2"), ["v", "so 2"]),
    ],
    ids=[
        "covered",
        "outside",
        "word gaps",
        "fraction",
        "accent",
        "printed form",
        "outlines",
        "stroke",
        "root",
    ],
)
def test_text_is_read_as_it_is_drawn(node, content, expected):
    assert extract_lines(node, build_pdf(content)) == expected


def draw_cells(*cells):
    return build_pdf(b"".join(draw_text(*cell) for cell in cells))


def test_numbers_move_below_their_headings_and_stay_apart_without_any(node):
    file = draw_cells(
        (72, 700, b"Debit"), (172, 700, b"Credit"), (145, 680, b"400"), (245, 680, b"75"), (245, 660, b"12")
    )
    assert extract_rows(node, file) == ["Debit\tCredit", "400\t75", "\t12"]
    file = draw_cells((72, 700, b"Rent"), (172, 700, b"9"), *[(x, y, b"2") for y in [680, 660] for x in [72, 272]])
    _, first, second, _ = extract_text(node, file).splitlines()
    assert second.rindex("2") > first.index("9") + 10


def test_invisible_text_is_read_only_as_the_transcript_of_a_scan(node):
    image = b"q 200 0 0 50 60 680 cm BI /W 2 /H 2 /BPC 8 /CS /G ID aaaa EI Q "
    content = b"3 Tr " + draw_text(200, 700, b"Scan") + draw_text(72, 500, b"Hidden") + image
    assert extract_lines(node, build_pdf(content)) == ["Scan"]


def test_markup_and_other_encodings_of_values_are_read(node):
    content = draw_text(72, 700, b"It is not free") + draw_text(72, 660, b"Wood") + draw_text(72, 620, b"Price")
    annotations = (
        b"<</Subtype/StrikeOut/Rect[93 697 112 711]>>"
        b"<</Subtype/Widget/FT/Tx/T(wood)/V<FFFE4F0061006B00>/Rect[200 657 250 672]>>"
        b"<</Subtype/Text/RC(<body><p>9 &amp; up</p></body>)/Rect[200 617 250 632]>>"
    )
    lines = extract_lines(node, build_pdf(content, annotations))
    assert lines == ["It is [Struck out: not] not free", "Wood [wood: Oak]", "Price [Comment: 9 & up]"]


def replace_font(file, font):
    return file.replace(b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", font)


def add_objects(file, *objects):
    body = b"".join(b"%d 0 obj\n%s\nendobj\n" % entry for entry in enumerate(objects, 6))
    return file.replace(b"trailer", body + b"trailer")


def build_stream(content, entries=b""):
    return b"<</Length %d%s>>stream\n%s\nendstream" % (len(content), entries, content)


def test_field_gives_its_formatted_value_in_the_font_of_its_form(node):
    field = b"<</Subtype/Widget/FT/Tx/T(rate)/V(0.15)/AA<</F<<>>>>/AP<</N 6 0 R>>/Rect[200 697 250 712]>>"
    button = b"<</Subtype/Widget/FT/Btn/Ff 65536/AP<</N 6 0 R>>/Rect[200 597 250 612]>>"
    file = add_objects(build_pdf(draw_text(72, 700, b"Rate"), field + button), build_stream(b"BT /G 9 Tf (15%) Tj ET"))
    file = file.replace(b"/Type/Catalog", b"/Type/Catalog/AcroForm<</DR<</Font<</G 5 0 R>>>>>>")
    assert extract_lines(node, file) == ["Rate [rate: 0.15, shown as 15%]", "15%"]


def test_mirrored_glyphs_may_name_the_typed_characters(node):
    text = "בית (גדול) א < ב"
    pairs = b"".join(b"<%02x><%04x>" % (code, ord(character)) for code, character in enumerate(text[::-1], 65))
    unicode_map = b"begincmap 1 begincodespacerange<00><ff>endcodespacerange %d beginbfchar%sendbfchar endcmap"
    file = build_pdf(draw_text(72, 700, bytes(range(65, 65 + len(text)))))
    file = replace_font(file, b"<</Type/Font/Subtype/Type1/BaseFont/Courier/ToUnicode 6 0 R>>")
    assert extract_lines(node, add_objects(file, build_stream(unicode_map % (len(text), pairs)))) == [text]


def test_vertical_text_is_one_line(node):
    descendant = b"<</Subtype/CIDFontType0/CIDSystemInfo<</Registry(Adobe)/Ordering(Japan1)/Supplement 2>>"
    descendant += b"/BaseFont/HeiseiMin-W3/FontDescriptor<</Flags 6>>>>"
    font = b"<</Type/Font/Subtype/Type0/Encoding/UniJIS-UCS2-V/DescendantFonts[%s]>>" % descendant
    file = build_pdf(b"BT /F 12 Tf 300 700 Td <%s> Tj ET" % "木の机".encode("utf-16-be").hex().encode())
    assert extract_lines(node, replace_font(file, font)) == ["木の机"]


def test_page_in_a_font_without_characters_is_refused(node):
    font = b"<</Type/Font/Subtype/Type3/FontMatrix[.01 0 0 .01 0 0]/FontBBox[0 0 50 70]/FirstChar 1/LastChar 2"
    font += b"/Widths[50 50]/CharProcs<</g1 6 0 R/one 6 0 R>>/Encoding<</Differences[1/g1/one]>>>>"
    file = replace_font(build_pdf(b"BT /F 12 Tf 72 700 Td <01010102> Tj ET"), font)
    with pytest.raises(openai.BadRequestError, match="fonts name no characters"):
        extract_text(node, add_objects(file, build_stream(b"50 0 0 0 50 70 d1 5 0 40 70 re f")))


def test_bytes_around_a_pdf_are_skipped_and_a_text_may_mention_its_header(node, tmp_path):
    file = print_pdf(tmp_path, "Oak<hr style='break-before: page'>")
    for prefix, suffix in [(b"\xef\xbb\xbf", b""), (b"Content-Type: application/pdf\n\n", b""), (b"", bytes(8192))]:
        assert extract_text(node, prefix + file + suffix) == "[Page 1]\nOak\n\n[Page 2 has no text]"
    assert extract_text(node, b"A file starts with %PDF-1.7") == "A file starts with %PDF-1.7"


def test_drawn_check_mark_of_a_printed_form_is_read(node):
    box, check_mark = draw_text(90, 700, b"Rush") + b"72 698 12 12 re S ", b"74 704 m 77 700 l 82 709 l S"
    assert extract_text(node, build_pdf(box + check_mark)) != extract_text(node, build_pdf(box))


def test_text_below_an_image_is_not_read(node):
    image = b"q 200 0 0 50 60 680 cm BI /W 2 /H 2 /BPC 8 /CS /G ID aaaa EI Q "
    assert extract_lines(node, build_pdf(draw_text(72, 700, b"Old") + image + draw_text(72, 500, b"New"))) == ["New"]


def test_row_with_a_wrapped_cell_keeps_its_columns(node, tmp_path):
    rows = "<tr><td>Item<td>Debit<td>Credit<tr><td>Low<br>chair<td><td>40<tr><td>Lamp<td>7<td>"
    lines = extract_rows(node, print_pdf(tmp_path, f"<table border=1>{rows}</table>"))
    assert lines == ["Item\tDebit\tCredit", "Low\t\t40", "chair", "Lamp\t7"]


def test_number_with_widely_spaced_digits_is_one_word(node):
    assert extract_lines(node, build_pdf(b"3 Tc " + draw_text(72, 700, b"120450"))) == ["120450"]


def set_producer(file, producer):
    return add_objects(file, b"<</Producer(%s)>>" % producer).replace(b"trailer<<", b"trailer <</Info 6 0 R")


SPACED_DIGITS_NOTE = "[These spaced digits may be one number or several: %s]"


def test_digits_that_ghostscript_spaces_stay_apart_and_are_marked(node):
    """It writes the list "1 2 3 4 5 6" and the spaced number 123456 with the same operators."""
    content = b"3 Tc " + draw_text(72, 700, b"123456") + b"0 Tc " + draw_text(72, 680, b"7 8 9")
    file = set_producer(build_pdf(content), b"GPL Ghostscript 10.00.0")
    assert extract_lines(node, file) == [SPACED_DIGITS_NOTE % "1 2 3 4 5 6", "1 2 3 4 5 6", "7 8 9"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-joins-single-characters")
def test_number_that_ghostscript_spaces_keeps_its_value(node):
    file = set_producer(build_pdf(b"3 Tc " + draw_text(72, 700, b"120450")), b"GPL Ghostscript 10.00.0")
    assert extract_lines(node, file)[-1] == "120450"


def test_letter_spacing_and_drawn_marks_are_read_as_chromium_shows_them(node, tmp_path):
    html = """<p style="letter-spacing: 0.3em">Code AB12 9981</p>
    <table cellspacing=0 cellpadding=2><tr><td>1<td>2<td>3<tr><td>4<td>5<td>6</table>
    <p><input type=checkbox checked> Rush <input type=checkbox> Gift
    <p><input type=radio checked> Oak <input type=radio> Ash
    <p>Backup <svg width=14 height=14><path d="M2 2L12 12M12 2L2 12" stroke=red /></svg>
    <p>Key <svg width=12 height=12><rect width=12 height=12 fill=red /></svg>"""
    lines = extract_lines(node, print_pdf(tmp_path, html))
    marks = ["☑ Rush ☐ Gift", "◉ Oak ○ Ash", "Backup ✗", "Key [Unread symbol 1]"]
    assert lines == ["Code AB12 9981", "1 2 3", "4 5 6", *marks]


def test_late_text_formulas_and_struck_text_keep_their_meaning(node, tmp_path):
    curve = '<path id=p d="M20 200 Q 250 -100 480 200" fill=none /><text font-size=20><textPath href="#p">'
    columns = '<div style="display: flex; gap: 40px"><div style="width: {}">{}</div><div>{}</div></div>'
    cases = [
        (
            columns.format("300px", "<p>Parking?<p>No.", "<p>Yes, breakfast is free."),
            "Parking?\tYes, breakfast is free.\nNo.",
        ),
        (columns.format("40px", "1<br>Plan", "250<br>Build"), "1\t250\nPlan\tBuild"),
        ("Note <textarea>do not\nsign this</textarea>", "\tdo not\nNote | sign this\t[Unread symbol 1]"),
        (f"<svg width=500 height=260>{curve}Villa Illinois</textPath></text></svg>", "Villa Illinois"),
        (
            "<table><tr><td>To<td><u>Anna Meier</u><br>Sales<td>yes<tr><td>By<td>Zoe<td>no</table>",
            "To\tAnna Meier\tyes\n\tSales\nBy\tZoe\tno",
        ),
        ("Add 3<sup>1</sup>/<sub>2</sub> cups to 2<sup>n+1</sup> or x<sup>n</sup>", "Add 3 1/2 cups to 2^(n+1) or x^n"),
        ("It is <del>twelve</del> <u>six</u> months", "It is [Struck out: twelve] six months"),
    ]
    html = "".join(f"<div style='break-after: page; font-family: Liberation Sans'>{case}</div>" for case, _ in cases)
    pages = extract_text(node, print_pdf(tmp_path, html)).replace("\n\n", "\n").split("[Page ")[1:]
    assert [re.sub("  +", "\t", page.split("\n", 1)[1].rstrip()) for page in pages] == [
        expected for _, expected in cases
    ]


def test_marks_stay_with_their_labels_and_rules_make_no_formula(node, tmp_path):
    on, off = "<input type=checkbox checked>", "<input type=checkbox>"
    table = "<table border=1 cellpadding=6><tr><td>A<td>B<td>C<tr><td>{}<td>{}<td>end</table>"
    field = "<div style='display: flex; justify-content: space-between; width: 300px'>{} {}</div>"
    dot = "<span style='display: inline-block; padding: 4px; border-radius: 50%; border: {}'></span>"
    stripe = "text-decoration: underline 3px gold; text-underline-offset: -6px; text-decoration-skip-ink: none"
    total = "<div style='width: max-content'><div style='border-bottom: 1px solid; padding: 4px 0'>1200</div>3400</div>"
    cases = [
        (table.format("Consent", f"{off} Yes<br>{on} No"), "A | B | C Consent | ☐ Yes | end | ☑ No |"),
        (table.format("Model 12<br>250 left", "Oak"), "A | B | C Model 12 | Oak | end 250 left | |"),
        (table.format("Mon<br>Tue", "open<br>shut"), "A | B | C Mon | open | end Tue | shut |"),
        (
            f"<div style='display: flex; gap: 20px'>{field.format('Smoker', on)}{field.format('Allergic', off)}</div>",
            "Smoker ☑ Allergic ☐",
        ),
        (f"{dot.format('4px solid blue')} Accept<p>{dot.format('1px solid gray')} Decline", "◉ Accept ○ Decline"),
        (total, "[The line between “1200” and “3400” may be a fraction bar] 1200 3400"),
        (f"Pay <u style='{stripe}'>today</u>", "Pay today"),
        ("<span style='font-size: 48px; vertical-align: -16px'>W</span>hen", "When"),
    ]
    html = "".join(f"<div style='break-after: page; font-family: Liberation Sans'>{case}</div>" for case, _ in cases)
    pages = extract_text(node, print_pdf(tmp_path, html)).split("[Page ")[1:]
    assert [" ".join(page.split()[1:]) for page in pages] == [expected for _, expected in cases]


def test_marks_keep_distant_labels_and_their_own_state(node):
    def draw_box(x, y):
        return b"%g %g 12 12 re S " % (x, y)

    def extract_words(content):
        return " ".join(extract_lines(node, build_pdf(content))).split()

    first, second = draw_box(72, 698) + draw_text(100, 700, b"Oak"), draw_box(200, 698) + draw_text(228, 700, b"Ash")
    below = draw_box(72, 678) + draw_text(100, 680, b"Elm") + draw_box(200, 678) + draw_text(228, 680, b"Fir")
    text = " ".join(extract_words(first + second + below))
    assert all(f"☐ {label}" in text for label in ["Oak", "Ash", "Elm", "Fir"]) and not text.endswith("☐")
    lines = [(698, b"Yes"), (685, b"No"), (650, b"Maybe")]
    boxes = b"".join(draw_box(72, y) + draw_text(90, y + 2, label) for y, label in lines)
    icon = b"72 620 m 84 620 l 78 632 l f " + draw_text(90, 622, b"Stop")
    assert extract_words(boxes + icon) == ["☐", "Yes", "☐", "No", "☐", "Maybe", "[Unread", "symbol", "1]", "Stop"]


def test_columns_of_a_paper_are_read_in_turn_and_its_table_keeps_its_rows(node, tmp_path):
    words = [f"word{chr(97 + index // 26)}{chr(97 + index % 26)}" for index in range(240)]
    rows = "<tr><td>Item<td>Debit<td>Credit<tr><td>Chair<td><td>40<tr><td>Lamp<td>7<td>"
    body = f"<p>{' '.join(words[:180])}</p><table cellpadding=9>{rows}</table><p>{' '.join(words[180:])}"
    text = extract_text(node, print_pdf(tmp_path, f"<h1>Title</h1><div style='columns: 2'>{body}</div><p>Footer"))
    table = text[text.rindex("\n", 0, text.index("Item")) : text.index(words[180])]
    assert convert_to_rows(table) == ["Item\tDebit\tCredit", "Chair\t\t40", "Lamp\t7"]
    assert text.replace(table, " ").split()[2:] == ["Title", *words, "Footer"]


def test_long_wrapped_cell_is_no_column_of_prose(node, tmp_path):
    cell = f"<td style='width: 200px'>Oak {'and some further words ' * 20}"
    rows = f"<tr><td>Item<td>Debit<td>Credit<tr valign=top>{cell}<td><td>40<tr valign=top>{cell}<td>7<td>"
    lines = extract_rows(node, print_pdf(tmp_path, f"<table cellpadding=9>{rows}</table>"))
    assert [line.split("\t")[1:] for line in lines if line.startswith("Oak")] == [["", "40"], ["7"]]


SIDEBAR_LINES = ["Contact", "Anna Meier", "Berlin", "Skills", "Rust", "Python", "SQL", "Languages", "German"]
PARAGRAPH = "Led a team that moved the billing system of a large retailer to a new platform, and reduced its cost " * 2


@pytest.mark.parametrize(
    ("container_style", "sidebar_style", "prose_style", "is_sidebar_left"),
    [
        ("display: flex; gap: 30px", "flex: 0 0 150px", "", True),
        ("display: flex; gap: 30px", "flex: 0 0 150px; order: 1; line-height: 1.7", "", False),
        ("", "float: left; font-size: 13px", "margin-left: 180px", True),
        ("", "float: right; width: 150px", "margin-right: 180px", False),
        ("", "position: absolute", "margin-left: 180px", True),
    ],
    ids=["left", "right", "left float", "right float", "drawn last"],
)
def test_sidebar_and_prose_are_read_in_turn(
    node, tmp_path, container_style, sidebar_style, prose_style, is_sidebar_left
):
    title = "Curriculum vitae of a software engineer in Berlin"
    sidebar = f"<div style='{sidebar_style}'>{'<br>'.join(SIDEBAR_LINES)}</div>"
    prose = f"<div style='{prose_style}'>{f'<b>Engineer</b><p>{PARAGRAPH}</p>' * 3}</div>"
    file = print_pdf(tmp_path, f"<h1>{title}</h1><div style='{container_style}'>{sidebar}{prose}</div>")
    blocks = [" ".join(SIDEBAR_LINES), f"Engineer {PARAGRAPH}" * 3]
    expected = " ".join([title, *(blocks if is_sidebar_left else reversed(blocks))])
    assert extract_text(node, file).split()[2:] == expected.split()


@pytest.mark.parametrize("heading", ["", "<tr><th>Person<th>Work"], ids=["no heading", "heading"])
def test_cell_with_a_list_beside_wrapped_prose_is_no_sidebar(node, tmp_path, heading):
    row = f"<tr valign=top><td width=150>{'<br>'.join(SIDEBAR_LINES[:5])}<td>{PARAGRAPH * 2}"
    row_count = 1 if heading else 3
    lines = extract_lines(node, print_pdf(tmp_path, f"<table cellpadding=9>{heading}{row * row_count}</table>"))
    assert sum(line.startswith("Contact Led a team") for line in lines) == row_count


def test_labels_that_are_drawn_before_their_wrapped_values_are_no_sidebar(node):
    labels = [(72, 700 - 28 * index, label.encode()) for index, label in enumerate(SIDEBAR_LINES)]
    lines = [b"Led a team that moved the billing system of a", b"large retailer to a new platform"]
    values = [(200, 700 - 14 * index, line) for index, line in enumerate(lines * len(labels))]
    assert extract_lines(node, draw_cells(*labels, *values))[::2] == [
        f"{label} {lines[0].decode()}" for label in SIDEBAR_LINES
    ]


def test_wrapped_cells_that_are_drawn_last_join_their_rows(node):
    cells = [(72, 700, b"Item"), (200, 700, b"Count"), (300, 700, b"Price"), (200, 672, b"1"), (300, 672, b"900")]
    cells += [
        (72, 658, b"Rug"),
        (200, 658, b"2"),
        (300, 658, b"70"),
        (72, 686, b"Oak table with"),
        (72, 672, b"steel legs"),
    ]
    lines = extract_rows(node, draw_cells(*cells))
    assert lines == ["Item\tCount\tPrice", "Oak table with", "steel legs\t1\t900", "Rug\t2\t70"]


def test_merged_file_of_ghostscript_keeps_its_word_gaps(node):
    content = b"3 Tc " + draw_text(72, 700, b"2468")
    without_producer = build_pdf(b"q 0.1 0 0 0.1 0 0 cm 10 0 0 10 0 0 cm " + content + b"Q")
    for file in [without_producer, set_producer(build_pdf(content), b"PDFium")]:
        assert extract_lines(node, file) == [SPACED_DIGITS_NOTE % "2 4 6 8", "2 4 6 8"]


def test_upright_glyphs_below_each_other_are_vertical_text(node):
    pairs = b"".join(b"<%02x><%04x>" % (code, ord(character)) for code, character in enumerate("木の机と椅子", 65))
    unicode_map = b"begincmap 1 begincodespacerange<00><ff>endcodespacerange 6 beginbfchar%sendbfchar endcmap" % pairs
    content = b"".join(
        draw_text(300 - index // 3 * 20, 700 - index % 3 * 12, b"%c" % (65 + index)) for index in range(6)
    )
    file = replace_font(build_pdf(content), b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica/ToUnicode 6 0 R>>")
    assert extract_lines(node, add_objects(file, build_stream(unicode_map))) == ["木の机", "と椅子"]


def test_root_and_displayed_fraction_keep_their_operands(node):
    root = b"BT /G 12 Tf 100 710 Td (\\326) Tj ET 106.6 710 25 0.4 re f " + draw_text(107, 700, b"x+12")
    fraction = draw_text(200, 608.3, b"12") + b"200 603 13.4 0.4 re f " + draw_text(200, 592, b"2a")
    file = build_pdf(draw_text(72, 700, b"Let") + root + fraction).replace(b"/Font<<", b"/Font<</G 6 0 R")
    file = add_objects(file, b"<</Type/Font/Subtype/Type1/BaseFont/Symbol>>")
    assert extract_lines(node, file) == ["Let √(x+12)", "12/(2a)"]


def test_displayed_fraction_with_other_heights_than_those_of_tex_is_marked(node):
    fraction = draw_text(200, 608, b"12") + b"200 603 13.4 0.4 re f " + draw_text(200, 592, b"2a")
    assert extract_lines(node, build_pdf(fraction)) == [
        "[The line between “12” and “2a” may be a fraction bar]",
        "12",
        "2a",
    ]


def test_lines_of_one_character_without_leading_stay_apart(node):
    unicode_map = b"begincmap 1 begincodespacerange<00><ff>endcodespacerange "
    unicode_map += b"2 beginbfchar<41><7537><42><5973>endbfchar endcmap"
    file = build_pdf(draw_text(72, 700, b"A") + draw_text(72, 688, b"B"))
    file = replace_font(file, b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica/ToUnicode 6 0 R>>")
    assert extract_lines(node, add_objects(file, build_stream(unicode_map))) == ["男", "女"]


def test_small_line_chart_is_no_check_mark(node):
    chart = b"110 704 m 115 699 l 120 703 l 127 710 l S"
    assert extract_lines(node, build_pdf(draw_text(72, 700, b"Sales") + chart)) == ["Sales [Unread symbol 1]"]


def test_drawn_box_below_a_field_leaves_its_state_to_the_field(node):
    field = b"<</Subtype/Widget/FT/Btn/T(rush)/AS/Yes/Rect[72 698 84 710]>>"
    file = build_pdf(draw_text(90, 700, b"Rush") + b"72 698 12 12 re S ", field)
    assert extract_lines(node, file) == ["[rush: checked] Rush"]


def test_cells_keep_their_columns_in_every_alignment(node, tmp_path):
    rows = "<tr><th>Item<th>Note<th>Debit<th>Credit<tr><td>Low<br>chair<td>Oak<br>and<br>cane<td><td>40"
    rows += "<tr><td>Lamp<td>Brass<td>7<td>"
    styles = ["", "vertical-align: top", "vertical-align: bottom"]
    tables = [f"<table cellpadding=9><tbody style='{style}'>{rows}</table>" for style in styles]
    html = "<p style='break-before: page'></p>".join([*tables, f"<table border=1 width=100%>{rows}</table>"])
    pages = extract_text(node, print_pdf(tmp_path, html)).split("\n\n[Page")
    top, middle = ["Low\tOak\t\t40", "chair\tand", "\tcane"], ["Low\tOak", "chair\tand\t\t40", "\tcane"]
    bottom = ["\tOak", "Low\tand", "chair\tcane\t\t40"]
    expected = [["Item\tNote\tDebit\tCredit", *row, "Lamp\tBrass\t7"] for row in [middle, top, bottom, middle]]
    assert [convert_to_rows(page.split("\n", 1)[1]) for page in pages] == expected


def test_index_below_an_exponent_stays_in_its_line(node):
    content = draw_text(72, 700, b"Let x") + draw_text(98.1, 705, b"2", 8) + draw_text(98.1, 696, b"1", 8)
    assert extract_lines(node, build_pdf(content + draw_text(106, 700, b"be 3"))) == ["Let x_1^2 be 3"]


def test_only_an_opaque_cover_hides_text_and_a_scan_keeps_its_transcript(node):
    def extract_covered_lines(cover, image_entries=b"", mask_byte=b"\xff"):
        file = build_pdf(draw_text(72, 700, b"Old") + cover + draw_text(72, 100, b"New"))
        entries = b"/Subtype/Image/Width 400/Height 400/BitsPerComponent 8/ColorSpace/DeviceGray"
        streams = build_stream(b"a" * 400**2, entries + image_entries), build_stream(mask_byte * 400**2, entries)
        return extract_lines(node, add_objects(file.replace(b"/Font<<", b"/XObject<</I 6 0 R>>/Font<<"), *streams))

    image = b"q 200 0 0 50 60 680 cm /I Do Q "
    assert extract_covered_lines(image) == extract_covered_lines(image, b"/SMask 7 0 R") == ["[Unread image]", "New"]
    assert extract_covered_lines(b"40 690 m 130 690 l 80 790 l f ") == ["[Unread drawing]", "New"]
    assert extract_covered_lines(b"40 690 m 130 790 l 40 790 l f ") == ["[Unread drawing]", "Old", "New"]
    assert extract_covered_lines(image, b"/SMask 7 0 R", b"\x40") == ["Old", "New"]
    assert extract_covered_lines(image, b"/SMaskInData 1")[0] == "[An image may hide text of this page]"
    note, *lines = extract_covered_lines(b"q 600 0 0 800 0 0 cm /I Do Q ")
    assert (note.startswith("[An image covers text"), lines) == (True, ["Old", "New"])


def test_text_below_an_image_with_a_color_key_is_not_read(node):
    image = b"q 200 0 0 50 60 680 cm BI /W 2 /H 2 /BPC 8 /CS /G /Mask[0 0] ID aaaa EI Q "
    assert extract_lines(node, build_pdf(draw_text(72, 700, b"Old") + image + draw_text(72, 500, b"New"))) == ["New"]


def test_check_boxes_that_are_images_are_marked_by_their_content(node):
    def draw_option(y, pixels, label):
        return b"q 12 0 0 12 72 %d cm BI /W 3 /H 3 /BPC 8 /CS /G ID %s EI Q " % (y, pixels) + draw_text(
            90, y + 2, label
        )

    options = [(698, b"0" * 9, b"Rush"), (678, b"0000\xff0000", b"Gift"), (658, b"0" * 9, b"Wrap")]
    lines = extract_lines(node, build_pdf(b"".join(draw_option(*option) for option in options)))
    assert lines == ["[Unread symbol 1] Rush", "[Unread symbol 2] Gift", "[Unread symbol 1] Wrap"]


def test_figures_are_marked_at_their_position_and_make_no_page_readable(node):
    image = b"q 300 0 0 100 72 580 cm BI /W 8 /H 8 /BPC 8 /CS /G ID %s EI Q " % bytes(range(48, 112))
    drawing = b"72 400 m 150 480 l 220 430 l 300 500 l S "
    text = draw_text(72, 700, b"Photo") + draw_text(72, 540, b"Chart") + draw_text(72, 360, b"Signed")
    lines = extract_lines(node, build_pdf(image + drawing + text, b"<</Subtype/Ink/Rect[72 280 200 340]>>"))
    assert lines == ["Photo", "[Unread image]", "Chart", "[Unread drawing]", "Signed", "[Unread drawing]"]
    bars = b"72 400 30 80 re f 110 400 30 50 re f "
    assert extract_lines(node, build_pdf(bars + text)) == ["Photo", "Chart", "[Unread drawing]", "Signed"]
    with pytest.raises(openai.BadRequestError, match="the PDF has no text"):
        extract_text(node, build_pdf(image + drawing))


def test_text_in_the_color_of_its_backdrop_is_not_read(node):
    shown, hidden = b"0 g " + draw_text(72, 100, b"Shown"), draw_text(100, 700, b"Hidden")
    for content in [
        b"20 20 560 760 re S 1 g ",
        b"20 20 560 760 re 24 24 552 752 re f* 1 g ",
        b"0.5 g 20 600 560 180 re f 1 g 60 680 200 50 re f ",
        b"90 690 100 30 re f ",
    ]:
        assert extract_lines(node, build_pdf(content + hidden + shown)) == ["Shown"], content
    for backdrop in [
        b"0.9 g 95 695 80 20 re f ",
        b"1 g 102 695 26 20 re f ",
        b"1 G 16 w 95 703 m 180 703 l S ",
        b"q 92 692 m 188 692 l 92 760 l W n 1 g 90 690 100 30 re f Q ",
    ]:
        content = b"90 690 100 30 re f " + backdrop + b"0 g " + draw_text(100, 700, b"Label")
        assert extract_lines(node, build_pdf(content + shown)) == ["Label", "Shown"], backdrop


def test_formulas_cells_and_icons_are_read_or_marked_as_chromium_shows_them(node, tmp_path):
    on, off = "<input type=checkbox checked>", "<input type=checkbox>"
    star = '<svg width=16 height=16><path fill={} d="M8 1L10 6H15L11 9L13 15L8 11L3 15L5 9L1 6H6z" /></svg>'
    option = "<div style='display: flex; justify-content: space-between'>{}{}</div>"
    options = "".join(option.format(*pair) for pair in [("Milk", on), ("Eggs", off), ("Nuts", off), ("Soy", on)])
    half = "<mfrac><mn>1</mn><mn>2</mn></mfrac>"
    overline = "<span style='display: inline-block; border-top: 1px solid; line-height: .8'>"
    table = "<table border=1 cellpadding=6><tr><td>A<td>B<tr><td>{}<td>{}<tr><td>C<td>D</table>"
    cases = [
        (f"<math display=block><mfrac>{half}<mn>3</mn></mfrac></math>", "(1/2)/3"),
        (f"<math><mn>5</mn><mo>+</mo><mfrac><mn>3</mn>{half}</mfrac></math>", "5 + 3/(1/2)"),
        ("<math><mn>2</mn><mroot><mn>8</mn><mn>3</mn></mroot></math>", "2 root(3, 8)"),
        (f"<math display=block><mn>1</mn><mo>+</mo><msqrt>{half}</msqrt></math>", "1 + √(1/2)"),
        ("<math><msqrt><mn>2</mn></msqrt><mn>3</mn></math>", "√(2)3"),
        (f"Add 0.{overline}3</span> g", "Add 0.overline(3) g"),
        ("<span style='font-size: 30px'>12</span><span style='vertical-align: 12px'>March</span>", "12 March"),
        (table.format(on, "Pay the<br>final one<br>today"), "A | B | Pay the ☑ | final one | today C | D"),
        (table.format("Pay the<br>final one<br>today", off), "A | B Pay the | final one | ☐ today | C | D"),
        (
            f"<div style='margin-left: 20px'>Rent</div><div>{on}Gas</div><div style='margin-left: 20px'>Oil</div>",
            "Rent ☑ Gas Oil",
        ),
        (
            f"Inn {star.format('gold') * 2}{star.format('gray')}",
            "Inn " + "[Unread symbol 1] " * 2 + "[Unread symbol 2]",
        ),
        (f"<math display=block><msup><mrow><mo>(</mo>{half}<mo>)</mo></mrow><mn>2</mn></msup></math>", "(1/2)^2"),
        ("a<sub>n+1</sub> = a<sub>n</sub>+1 in H<sub>2</sub>O", "a_(n+1) = a_n+1 in H2O"),
        (
            " ".join(f"<s style='text-decoration-style: {name}'>{name}</s>" for name in ["wavy", "dashed"]),
            "[Struck out: wavy] [Struck out: dashed]",
        ),
        (f"<table><tr><td>Asthma<td>{off}<td>{on}</table><p>{off} I agree", "Asthma ☐ ☑ ☐ I agree"),
        (f"<table><tr><td>Poor<td>Good<tr><td>{off}<td>{on}</table>", "Poor Good ☐ ☑"),
        (f"<div style='columns: 2; gap: 12px'>{options}</div>", "Milk ☑ Nuts ☐ Eggs ☐ Soy ☑"),
        ("<span style='font-size: 28px'>49</span><span style='vertical-align: -4px'>EUR</span>", "49EUR"),
        ("<p style='font: 16px/1 Liberation Mono'>a <u>1234</u> b<br>c 5678 d", "a 1234 b c 5678 d"),
        ("<table cellspacing=1 cellpadding=0><tr><td>4<td>1800</table>", "4 1800"),
        ("<p style='letter-spacing: .06em'>12<b>34</b> and 5<i>6</i>7", "1234 and 567"),
        ("<ul><li>Oak<ul><li>Ash</ul></ul><p style='border: 2px solid; border-radius: 9px'>Elm", "Oak Ash Elm"),
        ("<p style='opacity: .5; letter-spacing: .3em'>1204", SPACED_DIGITS_NOTE % "1 2 0 4" + " 1 2 0 4"),
    ]
    html = "".join(f"<div style='break-after: page; font-family: Liberation Sans'>{case}</div>" for case, _ in cases)
    pages = extract_text(node, print_pdf(tmp_path, html)).split("[Page ")[1:]
    assert [" ".join(page.split()[1:]) for page in pages] == [expected for _, expected in cases]


def test_centered_headings_without_borders_keep_their_columns(node):
    cells = [(130, 700, b"Item"), (300, 700, b"Debit"), (470, 700, b"Credit"), (72, 680, b"Oak"), (240, 680, b"7")]
    cells += [(410, 680, b"9"), (72, 660, b"Ash"), (410, 660, b"40")]
    lines = extract_rows(node, draw_cells(*cells))
    assert lines == ["Item\tDebit\tCredit", "Oak\t7\t9", "Ash\t\t40"]
    # The first column has no heading, and the last no value.
    cells = [(250, 700, b"Debit"), (400, 700, b"Credit"), (72, 680, b"Oak"), (320, 680, b"7"), (72, 660, b"Ash")]
    _, headings, first, _ = extract_text(node, draw_cells(*cells, (320, 660, b"4"))).splitlines()
    assert first.index("Oak") + 10 < headings.index("Debit") < first.index("7") < headings.index("Credit") - 10


def test_filled_squares_of_a_rating_are_read(node):
    content = draw_text(72, 700, b"Skill") + b"110 699 10 10 re f 125 699 10 10 re f 140 699 10 10 re S"
    assert extract_text(node, build_pdf(content)).count("■") == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-fixes-move-text")
def test_displayed_fraction_with_other_heights_than_those_of_tex_is_read(node):
    fraction = draw_text(200, 608, b"12") + b"200 603 13.4 0.4 re f " + draw_text(200, 592, b"2a")
    assert extract_lines(node, build_pdf(fraction)) == ["12/(2a)"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-fixes-move-text")
@pytest.mark.parametrize(
    "content",
    [
        draw_text(100, 696, b"\\(", 28)
        + draw_text(110, 708, b"5")
        + draw_text(110, 692, b"2")
        + draw_text(118, 696, b"\\)", 28),
        draw_text(103, 716, b"n", 8)
        + draw_text(100, 696, b"S", 20)
        + draw_text(100, 684, b"k=1", 8)
        + draw_text(118, 700, b"k"),
    ],
    ids=["binomial or matrix", "limits"],
)
def test_stacked_formula_without_a_bar_is_one_line(node, content):
    assert len([line for line in extract_lines(node, build_pdf(content)) if "read line by line" not in line]) == 1


def test_stacked_formula_without_a_bar_has_a_note(node, tmp_path):
    binomial = "<math display=block><mo>(</mo><mfrac linethickness=0><mn>5</mn><mn>2</mn></mfrac><mo>)</mo></math>"
    limits = "<math display=block><munderover><mo>∑</mo><mn>1</mn><mn>9</mn></munderover><mi>k</mi></math>"
    prose = "<p style='columns: 2; width: 300px'>one (two three four five six seven eight nine) ∑ ten (x<sup>2</sup>)"
    cases = [
        (binomial * 2, ["[A formula with a matrix or a binomial coefficient after “(” is read line by line]"]),
        (limits, ["[A formula with limits after “∑” is read line by line]"]),
        (prose, []),
    ]
    html = "<meta charset=utf-8>" + "".join(f"<div style='break-after: page'>{case}</div>" for case, _ in cases)
    pages = extract_text(node, print_pdf(tmp_path, html)).split("[Page ")[1:]
    notes = [[line for line in page.splitlines() if line.startswith("[A formula")] for page in pages]
    assert notes == [expected for _, expected in cases]


@pytest.mark.parametrize("second_heading", ["Debit", "Fee"])
def test_centered_headings_of_two_close_tables_keep_their_columns(node, tmp_path, second_heading):
    table = """<table width=100% cellpadding=3><tr><th>Date<th>{}<th>Credit
    <tr><td>1 May<td align=right>120.00<td align=right>{}<tr><td>2 May<td><td align=right>80.00
    <tr><td>3 May<td align=right>5.00<td></table>"""
    tables = f"{table.format('Debit', '')}<br><br>{table.format(second_heading, '1.00')}"
    lines = extract_rows(node, print_pdf(tmp_path, f"<!doctype html><body style='font-family: Arial'>{tables}"))
    assert lines[:4] == ["Date\tDebit\tCredit", "1 May\t120.00", "2 May\t\t80.00", "3 May\t5.00"]
    assert lines[4:6] == [f"Date\t{second_heading}\tCredit", "1 May\t120.00\t1.00"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-drawings-not-read")
def test_selection_of_a_printed_list_box_is_read(node, tmp_path):
    box = "<div style='break-after: page'><select size=2><option {}>Oak<option {}>Ash</select></div>"
    html = box.format("selected", "") + box.format("", "selected")
    first, second = (page.split()[1:] for page in extract_text(node, print_pdf(tmp_path, html)).split("[Page ")[1:3])
    assert first != second


def test_total_below_a_rule_of_its_width_has_no_overline(node):
    content = draw_text(90, 700, b"=") + b"100 710 26.7 0.4 re f " + draw_text(100, 700, b"4600")
    assert extract_lines(node, build_pdf(content)) == ["= 4600"]
    footnote = draw_text(126.7, 704, b"2", 8)
    assert extract_lines(node, build_pdf(content + footnote)) == ["= 4600^2"]


def draw_overlined_digits(prefix, digits, overlined_indices, suffix):
    """`prefix` must have the width of a bracket."""
    bars = (b"%.2f 710 6.67 0.4 re f " % (103.34 + 6.672 * index) for index in overlined_indices)
    return build_pdf(b"".join(bars) + draw_text(100, 700, prefix + digits + suffix))


def test_digit_beside_another_keeps_its_overline(node):
    for indices, expected in [
        ([0], "[overline(1)10]"),
        ([1], "[1overline(1)0]"),
        ([0, 1, 2], "[overline(1)overline(1)overline(0)]"),
    ]:
        assert extract_lines(node, draw_overlined_digits(b"[", b"110", indices, b"]")) == [expected]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-fixes-move-text")
def test_whole_number_keeps_its_overline(node):
    assert extract_lines(node, draw_overlined_digits(b"[", b"1", [0], b" 1 0]")) == ["[overline(1) 1 0]"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-drawings-not-read")
def test_state_of_a_check_box_that_is_an_image_is_read(node):
    rows = [b"0000000", b"0~~~~00", b"0~~~~00", b"00~~0~0", b"0~00~~0", b"0~~0~~0", b"0000000"]
    pixels = b"".join(rows).replace(b"~", b"\xff")
    image = b"q 12 0 0 12 72 698 cm BI /W 7 /H 7 /BPC 8 /CS /G ID %s EI Q " % pixels
    assert extract_lines(node, build_pdf(draw_text(90, 700, b"Rush") + image)) == ["☑ Rush"]


def test_image_in_a_tiling_pattern_is_marked(node):
    image = b"q 300 0 0 100 0 0 cm BI /W 8 /H 8 /BPC 8 /CS /G ID %s EI Q" % bytes(range(48, 112))
    entries = b"/PatternType 1/PaintType 1/TilingType 1/BBox[0 0 300 100]/XStep 300/YStep 100/Resources<<>>"
    file = build_pdf(draw_text(72, 700, b"Photo") + b"/Pattern cs /P scn 0 500 300 100 re f")
    file = add_objects(file.replace(b"/Font<<", b"/Pattern<</P 6 0 R>>/Font<<"), build_stream(image, entries))
    assert extract_lines(node, file) == ["Photo", "[Unread image]"]
    texture = file.replace(b"BBox[0 0 300 100]/XStep 300/YStep 100", b"BBox[0 0 8 8]/XStep 8/YStep 8")
    assert extract_lines(node, texture) == ["Photo"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-drawings-not-read")
def test_small_scan_beside_other_text_keeps_its_visible_transcript(node):
    scan = b"q 40 0 0 20 70 695 cm BI /W 40 /H 20 /BPC 8 /CS /G ID %s EI Q " % (b"a" * 800)
    assert "Scan" in extract_text(node, build_pdf(draw_text(72, 700, b"Scan") + scan + draw_text(72, 500, b"New")))


def test_damaged_widths_of_a_font_are_refused(node):
    font = b"<</Type/Font/Subtype/Type1/BaseFont/Helvetica/FirstChar 48/LastChar 50/Widths[556 %s 556]>>"
    file = build_pdf(draw_text(72, 700, b"120")) + b"\n%%EOF"
    assert extract_lines(node, replace_font(file, font % b"556")) == ["120"]
    with pytest.raises(openai.BadRequestError, match="page 1 has a font that cannot be read"):
        extract_text(node, replace_font(file, font % b"x56"))


def test_value_that_differs_from_its_appearance_is_given_with_it(node):
    field = b"<</Subtype/Widget/FT/Tx/T(price)/V(120)/AP<</N 6 0 R>>/Rect[200 697 250 712]>>"
    file = add_objects(build_pdf(draw_text(72, 700, b"Price"), field), build_stream(b"BT /F 9 Tf (1 2 0) Tj ET"))
    assert extract_lines(node, file) == ["Price [price: 120]"]
    assert extract_lines(node, file.replace(b"/V(120)", b"/V(720)")) == ["Price [price: 720, shown as 1 2 0]"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known bug pdf-object-streams-unchecked")
def test_changed_byte_of_an_uncompressed_value_is_refused(node):
    file = build_pdf(draw_text(72, 700, b"Price"), b"<</Subtype/Widget/FT/Tx/T(price)/V(120)/Rect[200 697 250 712]>>")
    with pytest.raises(openai.BadRequestError):
        extract_text(node, file.replace(b"/V(120)", b"/V(720)"))


def test_damaged_page_is_refused_although_a_part_is_readable(node):
    content = b"BT /F 12 Tf (Oak) Tj ET " * 20
    file, stream = build_pdf(content), zlib.compress(content, 1)
    cases = [
        ("page 1 has a stream that cannot be decompressed", file.replace(stream, stream[:-4] + b"1234")),
        ("page 1 has a stream that cannot be decompressed", file.replace(stream, stream[:-7])),
        ("page 1 refers to an object that is missing", file.replace(b"Contents 4 0 R", b"Contents[4 0 R 9 0 R]")),
        ("page 1 refers to an object that is missing", build_pdf(content + b"/Form Do")),
        ("page 1 has invalid drawing instructions", build_pdf(content + b"BT (desk Tj ET")),
        ("page 1 has a font that cannot be read", build_pdf(content + b"BT /G 12 Tf <8081> Tj ET")),
        ("only 1 of its 2 pages are readable", file.replace(b"[3 0 R]/Count 1", b"[3 0 R 9 0 R]/Count 2")),
    ]
    for reason, damaged_file in cases:
        with pytest.raises(openai.BadRequestError, match=f"the PDF is damaged: {reason}"):
            generate_chat_answer(node, build_file_part(damaged_file + b"\n%%EOF"))


def test_damaged_object_stream_is_refused(node):
    def build_file(stream):
        entries = b"/Type/ObjStm/N 1/First 4/Filter/FlateDecode"
        return add_objects(build_pdf(draw_text(72, 700, b"Oak")), build_stream(stream, entries)) + b"\n%%EOF"

    stream = zlib.compress(b"7 0 <</V(120)>>")
    assert extract_lines(node, build_file(stream)) == ["Oak"]
    with pytest.raises(openai.BadRequestError, match="an object stream cannot be decompressed"):
        extract_text(node, build_file(stream[:-4] + b"1234"))


def test_plain_text_is_equal_however_it_is_saved_or_sent(node):
    text, expected = "\ufeffCafé\r\nmenu\r\n", generate_expected_answer(node, "Café\nmenu")
    assert generate_chat_answer(node, build_file_part(text.encode())) == expected
    blocks = [{"type": "text", "text": line} for line in ["Café", "menu"]]
    for source in [{"type": "text", "media_type": "text/plain", "data": text}, {"type": "content", "content": blocks}]:
        assert generate_message_answer(node, {"type": "document", "title": "quote", "source": source}) == expected


def test_document_in_a_tool_result_is_read_and_never_refused(node, pdf):
    def count_tokens(block):
        call = {"role": "assistant", "content": [{"type": "tool_use", "id": "c", "name": "read", "input": {}}]}
        result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": "c", "content": [block]}]}
        messages = [{"role": "user", "content": QUESTION}, call, result]
        return node.anthropic.messages.count_tokens(model="any", messages=messages).input_tokens

    notice = '[Content of type "document" is omitted: the PDF is damaged.]'
    for file, text in [(pdf, f'<file name="quote">\n{PDF_TEXT}\n</file>'), (b"%PDF-1.4 damaged", notice)]:
        assert count_tokens(build_document_block(file)) == count_tokens({"type": "text", "text": text})
    block = {"type": "document", "title": "quote", "source": {"type": "text", "data": "Oak"}}
    assert count_tokens(block) == count_tokens(build_document_block(b"Oak"))


def test_unreadable_documents_are_refused_with_their_cause(node, pdf):
    Image.new("RGB", (100, 100)).save(scan := io.BytesIO(), "PDF")
    two_pages = build_pdf(b"BT /F 12 Tf (Oak) Tj ET").replace(b"[3 0 R]/Count 1", b"[3 0 R 6 0 R]/Count 2")
    second_page = b"6 0 obj<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Contents 7 0 R>>endobj\n"
    cases = {
        "the PDF is truncated": two_pages.replace(b"trailer", second_page + b"trailer"),
        "the PDF has no text": scan.getvalue(),
        "the PDF is damaged": pdf[:200],
        "neither a PDF nor UTF-8 text": b"PK\x03\x04\x14\x00",
    }
    for reason, file in cases.items():
        with pytest.raises(anthropic.BadRequestError, match=reason):
            generate_message_answer(node, build_document_block(file))
    with pytest.raises(openai.BadRequestError, match="stores no files"):
        generate_chat_answer(node, {"type": "file", "file": {"file_id": "file-1"}})


def test_failed_download_is_refused_as_a_pdf(node):
    for file, reason in [(b"", "is empty"), (b"\xef\xbb\xbf\n<!DOCTYPE HTML><p>Not found", "is a web page")]:
        for part in [build_file_part(file), build_file_part(file, "quote.pdf")]:
            with pytest.raises(openai.BadRequestError, match=reason):
                generate_chat_answer(node, part)
        with pytest.raises(anthropic.BadRequestError, match=reason):
            generate_message_answer(node, build_document_block(file))
    assert extract_text(node, b"Access denied") == "Access denied"
    with pytest.raises(openai.BadRequestError, match="the file is not a PDF"):
        generate_chat_answer(node, build_file_part(b"Access denied", "Quote.PDF"))
    page = {"filename": "page.html", "file_data": base64.b64encode(b"<html>Oak").decode()}
    assert generate_chat_answer(node, {"type": "file", "file": page})[0] > 0


def test_only_attachments_may_exceed_the_limit_on_text(node):
    file = build_pdf(b"BT /F 12 Tf (Oak) Tj ET") + b"\n%" + b"x" * 5_000_000
    assert generate_chat_answer(node, build_file_part(file)) == generate_expected_answer(node, "[Page 1]\nOak")
    for part in [{"type": "text", "text": "x" * 5_000_000}, build_file_part(file * 4)]:
        with pytest.raises(openai.APIStatusError, match="413 - the request body is larger than"):
            generate_chat_answer(node, part)


def test_three_values_in_words_stay_beside_labels_without_a_colon(node):
    columns = [(72, [b"Wood", b"Color", b"Room"]), (200, [b"Oak", b"Red", b"Hall"])]
    content = b"".join(draw_text(x, 700 - 20 * row, text) for x, texts in columns for row, text in enumerate(texts))
    assert [line.split() for line in extract_lines(node, build_pdf(content))] == [
        ["Wood", "Oak"],
        ["Color", "Red"],
        ["Room", "Hall"],
    ]


def build_ruled_table(*rows):
    style = "<style>table {border-collapse: collapse; width: 100%} td, th {border: 1px solid; padding: 4px}</style>"
    return f"{style}<table>{''.join(f'<tr>{row}' for row in rows)}</table>"


def test_centered_heading_of_two_lines_stays_above_its_values(node, tmp_path):
    rows = ["<td>Chair<td>120<td>4<td>480", "<td>Lamp<td>80<td>2<td>160"]
    html = build_ruled_table("<th>Item<th>Unit price<br>(EUR)<th>Qty<th>Total", *rows)
    expected = ["Item\tUnit price\tQty\tTotal", "\t(EUR)", "Chair\t120\t4\t480", "Lamp\t80\t2\t160"]
    assert extract_rows(node, print_pdf(tmp_path, html)) == expected


def test_headings_after_a_merged_one_stay_above_their_values(node, tmp_path):
    rows = ["<td>A<td>1<td>2<td>3<td>4", "<td>B<td>5<td>6<td>7<td>8"]
    html = build_ruled_table("<th>Room<th colspan=2>Ana<th>Ben<th>Cy", *rows)
    expected = ["Room\tAna\tBen\tCy", "A\t1 2\t3\t4", "B\t5 6\t7\t8"]
    assert extract_rows(node, print_pdf(tmp_path, html)) == expected


def test_years_and_a_heading_without_values_keep_their_columns(node, tmp_path):
    years = build_ruled_table(
        "<th>Item<th>2026<th>2027", "<td>Chair<td align=right>120<td align=right>140", "<td>Lamp<td><td align=right>90"
    )
    expected = ["Item\t2026\t2027", "Chair\t120\t140", "Lamp\t\t90"]
    assert extract_rows(node, print_pdf(tmp_path, years)) == expected
    rows = ["<td>A<td>11<td>12<td><td>13", "<td>B<td>21<td>22<td><td>23"]
    html = build_ruled_table("<th>Room<th colspan=2>Ana<th>Ben<th>Cy", *rows)
    expected = ["Room\tAna\tBen\tCy", "A\t11 12\t\t13", "B\t21 22\t\t23"]
    assert extract_rows(node, print_pdf(tmp_path, html)) == expected


def test_second_row_of_headings_stays_above_its_values(node, tmp_path):
    headings = ["<th rowspan=2>Room<th colspan=2>Ana<th colspan=2>Ben", "<th>Plan<th>Real<th>Min<th>Max"]
    html = build_ruled_table(*headings, "<td>A<td>11<td>12<td>13<td>14", "<td>B<td>15<td>16<td>17<td>18")
    lines = extract_rows(node, print_pdf(tmp_path, html + "<style>td + td {text-align: right}</style>"), -1)
    assert lines[-3:-1] == ["\tPlan\tReal\tMin\tMax", "A\t11\t12\t13\t14"]


def test_comment_on_a_hidden_layer_is_omitted(node):
    comment = b"<</Subtype/Text/Contents(Draft)/OC 6 0 R/Rect[200 697 250 712]>>"
    file = add_objects(build_pdf(draw_text(72, 700, b"Price"), comment), b"<</Type/OCG/Name(Notes)>>")
    file = file.replace(b"/Type/Catalog", b"/Type/Catalog/OCProperties<</OCGs[6 0 R]/D<</OFF[6 0 R]>>>>")
    assert extract_lines(node, file) == ["Price"]
    assert extract_lines(node, file.replace(b"/OFF[", b"/ON [")) == ["Price [Comment: Draft]"]
    membership = add_objects(file.replace(b"/OC 6 0 R", b"/OC 7 0 R"), b"<</Type/OCG>>", b"<</Type/OCMD/OCGs[6 0 R]>>")
    assert extract_lines(node, membership) == ["Price"]


def test_invisible_text_in_a_blended_group_is_omitted(node, tmp_path):
    styles = ["color: transparent", "color: white", "color: white; background: white"]
    texts = "".join(f"<p style='mix-blend-mode: difference; {style}'>Fee 100" for style in styles)
    assert extract_lines(node, print_pdf(tmp_path, f"<body style='print-color-adjust: exact'>Fee 700{texts}")) == [
        "Fee 700"
    ]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug pdf-drawings-not-read")
def test_white_text_that_inverts_its_backdrop_is_read(node, tmp_path):
    texts = "<h1 style='mix-blend-mode: difference'>Fee 700</h1><h1 style='opacity: .9'>Hidden</h1>"
    style = "<style>h1 {color: white; print-color-adjust: exact}</style>"
    html = f"{style}<div style='background: white'>{texts}</div><p>Body"
    assert sorted(extract_lines(node, print_pdf(tmp_path, html))) == ["Body", "Fee 700"]


def test_floated_prices_stay_beside_their_labels(node, tmp_path):
    prices = [("Logo", "2,400"), ("Cards", "900"), ("Photos", ""), ("Website", "5,000")]
    html = "".join(f"<p>{name}<span style='float: right'>{price}</span></p>" for name, price in prices)
    assert ["Website", "5,000"] in [line.split() for line in extract_lines(node, print_pdf(tmp_path, html))]


@pytest.mark.parametrize(
    "variants",
    [
        [
            build_ruled_table("<th>Task<th>Jan<th>Feb", f"<td>Design{cells}")
            for cells in ["<td bgcolor=blue><td>", "<td><td bgcolor=blue>"]
        ],
        ["<ul><li>Not included:<ul><li>Fonts</ul><li>Website</ul>", "<ul><li>Not included:<ul><li>Fonts<li>Website"],
    ],
    ids=["shaded cell", "nested list"],
)
def test_pages_whose_layouts_mean_different_things_have_different_texts(node, tmp_path, variants):
    first, second = (extract_text(node, print_pdf(tmp_path, html)) for html in variants)
    assert first != second


def test_empty_shaded_cell_is_below_its_heading_and_a_striped_row_has_no_marker(node, tmp_path):
    striped_cells = "<td bgcolor=silver>Build<td bgcolor=silver><td bgcolor=silver>3"
    html = build_ruled_table("<th>Task<th>Jan<th>Feb", "<td>Design<td><td bgcolor=blue>", striped_cells)
    expected = ["Task\tJan\tFeb", "Design\t\t[Shaded #0000ff ]", "Build\t\t3"]
    assert extract_rows(node, print_pdf(tmp_path, html)) == expected


def test_long_comment_moves_no_other_row_far(node):
    comment = b"<</Subtype/Text/Contents(%s)/Rect[120 697 140 712]>>" % (b"word " * 100)
    content = draw_text(72, 700, b"Oak") + draw_text(72, 680, b"Ash") + draw_text(200, 680, b"40")
    assert len(extract_text(node, build_pdf(content, comment)).splitlines()[-1]) < 80
