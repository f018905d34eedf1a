"""Prints a `Document` with Chromium, LibreOffice Writer and Calc, ReportLab or pdfLaTeX."""

import os
import subprocess
from collections.abc import Callable
from pathlib import Path

from pdf_documents import Document, Fields, Paragraph, Table
from reportlab import platypus
from reportlab.lib.styles import ParagraphStyle

PAGE_WIDTH, PAGE_HEIGHT, MARGIN, GUTTER = 595, 842, 50, 16
ODF_NAMESPACES = {name: name for name in ["office", "style", "text", "table"]} | {"fo": "xsl-fo-compatible"}


def measure_column_width(document: Document) -> float:
    return (PAGE_WIDTH - 2 * MARGIN + GUTTER) / document.column_count - GUTTER


def convert_to_table(fields: Fields) -> Table:
    alignments, rows = ["left", ["left", "right"][fields.variant % 2]], [list(pair) for pair in fields.pairs]
    return Table([], rows, [], [0.5, 0.4], alignments, [], "top", ["none", "rows", "grid"][fields.variant % 3], 2)


def list_cells(table: Table) -> list[list[tuple[str, str, int]]]:
    """The text, the alignment and the column span of each cell of each row."""
    rows = [[("", "left", 1), *((group, "center", 2) for group in table.groups)]] if table.groups else []
    lines = [(table.headings, table.heading_alignments), *((row, table.alignments) for row in table.rows)]
    return rows + [[(*cell, 1) for cell in zip(texts, aligns, strict=True)] for texts, aligns in lines if texts]


def run_producer(path: Path, *command: str) -> None:
    subprocess.run(command, cwd=path.parent, check=True, capture_output=True, timeout=300)


def format_html_block(block: Paragraph | Fields | Table) -> str:
    if isinstance(block, Paragraph):
        return f"<p>{' '.join(block.sentences)}</p>"
    if isinstance(block, Fields):
        templates = [
            "<div>{}<span style='float: right'>{}</span></div>",
            "<div style='position: relative'>{}<span style='position: absolute; left: 50%'>{}</span></div>",
            "<div style='display: flex; justify-content: space-between'><span>{}</span><span>{}</span></div>",
            "<div><label style='display: inline-block; width: 50%'>{}</label><input size=30 value='{}'></div>",
            "<div style='display: grid; grid-template-columns: 1fr 1fr'><b>{}</b><span>{}</span></div>",
        ]
        return f"<p></p>{''.join(templates[block.variant % 5].format(*pair) for pair in block.pairs)}<p></p>"
    border = {"none": "", "rows": "border-bottom: 1px solid", "grid": "border: 1px solid"}[block.rules]
    style = f"padding: {block.padding}pt; vertical-align: {block.vertical_alignment}; {border}"
    html = "".join(f"<col width={width / sum(block.widths):.0%}>" for width in block.widths)
    for row in list_cells(block):
        html += "<tr>" + "".join(f"<td colspan={span} align={to} style='{style}'>{text}" for text, to, span in row)
    style = f"border-collapse: collapse; margin: 1.5em 0; break-inside: avoid; width: {sum(block.widths):.0%}"
    return f"<table style='{style}'>{html}</table>"


def print_with_chromium(document: Document, path: Path) -> None:
    font = f"{document.font_size}pt Liberation {'Serif' if document.is_serif else 'Sans'}"
    style = f"column-gap: {GUTTER}pt; text-align: {'justify' if document.is_justified else 'left'}"
    style += f"; columns: {document.column_count}" * (document.column_count > 1)
    html = f"<!doctype html><style>@page {{size: A4; margin: {MARGIN}pt}}</style><body style='font: {font}'>"
    html += f"<h1>{document.title}</h1><div style='{style}'>{''.join(map(format_html_block, document.blocks))}"
    path.with_suffix(".html").write_text(html)
    options = ["--headless", "--disable-background-networking", f"--user-data-dir={path.with_suffix('.profile')}"]
    options += ["--no-pdf-header-footer", f"--print-to-pdf={path}", *["--no-sandbox"] * (os.geteuid() == 0)]
    run_producer(path, "chromium", *options, path.with_suffix(".html").as_uri())


def print_with_libreoffice(document: Document, path: Path, is_spreadsheet: bool) -> None:
    styles: list[str] = []
    font = f"Liberation {'Serif' if document.is_serif else 'Sans'}"
    font_properties = f'<style:text-properties fo:font-family="{font}" fo:font-size="{document.font_size}pt"/>'

    def add_style(family: str, properties: str) -> str:
        styles.append(f'<style:style style:name="s{len(styles)}" style:family="{family}">{properties}</style:style>')
        return f'"s{len(styles) - 1}"'

    def format_paragraph(text: str, attributes: str = "", children: str = "") -> str:
        properties = f"<style:paragraph-properties {attributes}>{children}</style:paragraph-properties>"
        return f"<text:p text:style-name={add_style('paragraph', properties + font_properties)}>{text}</text:p>"

    def format_table(table: Table) -> str:
        widths = [width * measure_column_width(document) * 0.96 for width in table.widths]
        properties = f'style:width="{sum(widths)}pt" table:align="left" style:may-break-between-rows="false"'
        xml = f"<table:table table:style-name={add_style('table', f'<style:table-properties {properties}/>')}>"
        for width in widths:
            style = add_style("table-column", f'<style:table-column-properties style:column-width="{width}pt"/>')
            xml += f"<table:table-column table:style-name={style}/>"
        border = {
            "none": "",
            "rows": 'fo:border-bottom="0.5pt solid #000000"',
            "grid": 'fo:border="0.5pt solid #000000"',
        }
        properties = f'<style:table-cell-properties fo:wrap-option="wrap" fo:padding="{table.padding}pt" '
        properties += f'style:vertical-align="{table.vertical_alignment}" {border[table.rules]}/>'
        row_style = add_style("table-row", '<style:table-row-properties style:use-optimal-row-height="true"/>')
        for row in list_cells(table):
            xml += f"<table:table-row table:style-name={row_style}>"
            for text, alignment, span in row:
                attribute = f'fo:text-align="{alignment.replace("right", "end")}"'
                cell_properties = f"{properties}<style:paragraph-properties {attribute}/>{font_properties}"
                # Calc draws a cell with styled paragraphs later than one with plain text.
                xml += f"<table:table-cell table:style-name={add_style('table-cell', cell_properties)} "
                xml += f'table:number-columns-spanned="{span}" office:value-type="string">'
                xml += f"<text:p>{text}</text:p>" if is_spreadsheet else format_paragraph(text, attribute)
                xml += "</table:table-cell>" + "<table:covered-table-cell/>" * (span - 1)
            xml += "</table:table-row>"
        return xml + "</table:table>"

    def format_block(block: Paragraph | Fields | Table) -> str:
        if isinstance(block, Paragraph):
            attributes = f'fo:margin-bottom="6pt" fo:text-align="{"justify" if document.is_justified else "start"}"'
            return format_paragraph(" ".join(block.sentences), attributes)
        if isinstance(block, Fields) and block.variant % 5 < 2 and not is_spreadsheet:
            stop = ['style:position="250pt"', 'style:position="480pt" style:type="right"'][block.variant % 5]
            stops = f"<style:tab-stops><style:tab-stop {stop}/></style:tab-stops>"
            xml = "".join(format_paragraph("<text:tab/>".join(pair), children=stops) for pair in block.pairs)
        else:
            xml = format_table(convert_to_table(block) if isinstance(block, Fields) else block)
        return xml + format_paragraph("") * (not is_spreadsheet)

    if is_spreadsheet:
        kind, body = "spreadsheet", "".join(map(format_block, document.blocks))
    else:
        columns = f'<style:columns fo:column-count="{document.column_count}" fo:column-gap="{GUTTER}pt"/>'
        style = add_style("section", f"<style:section-properties>{columns}</style:section-properties>")
        section = f'<text:section text:name="a" text:style-name={style}>{"".join(map(format_block, document.blocks))}'
        kind, body = "text", f"{format_paragraph(document.title)}{format_paragraph('')}{section}</text:section>"
    namespaces = (
        f'xmlns:{key}="urn:oasis:names:tc:opendocument:xmlns:{name}:1.0"' for key, name in ODF_NAMESPACES.items()
    )
    source_path = path.with_suffix(".fods" if is_spreadsheet else ".fodt")
    source_path.write_text(
        f'<?xml version="1.0"?><office:document {" ".join(namespaces)} office:version="1.2" '
        f'office:mimetype="application/vnd.oasis.opendocument.{kind}"><office:automatic-styles>{"".join(styles)}'
        f"</office:automatic-styles><office:body><office:{kind}>{body}</office:{kind}></office:body></office:document>"
    )
    profile_option = f"-env:UserInstallation={(path.parent / 'libreoffice').as_uri()}"
    run_producer(path, "soffice", profile_option, "--headless", "--convert-to", "pdf", str(source_path))


def print_with_writer(document: Document, path: Path) -> None:
    print_with_libreoffice(document, path, False)


def print_with_calc(document: Document, path: Path) -> None:
    """Each block is a sheet, and a spreadsheet has no prose."""
    document.blocks = [block for block in document.blocks if not isinstance(block, Paragraph)]
    document.column_count = 1
    print_with_libreoffice(document, path, True)


def print_with_reportlab(document: Document, path: Path) -> None:
    font, width = "Times-Roman" if document.is_serif else "Helvetica", measure_column_width(document)

    def build_paragraph(text: str, alignment: str, space_after: int = 0) -> object:
        code, size = {"left": 0, "center": 1, "right": 2, "justify": 4}[alignment], document.font_size
        style = ParagraphStyle("a", fontName=font, fontSize=size, leading=1.2 * size, alignment=code)
        style.spaceAfter = space_after
        return platypus.Paragraph(text, style)

    def build_printed_form(fields: Fields) -> object:
        """A program that fills a template draws all labels, and then all values."""
        flowable = platypus.Spacer(width, 20 * len(fields.pairs))

        def draw_fields() -> None:
            flowable.canv.setFont(font, document.font_size)
            for column, x in enumerate([0, 250]):
                for row, pair in enumerate(reversed(fields.pairs)):
                    flowable.canv.drawString(x, 20 * row + column * (fields.variant % 3), pair[column])

        flowable.draw = draw_fields
        return flowable

    def build_table(table: Table) -> object:
        rows = [
            [cell for text, to, span in row for cell in [build_paragraph(text, to), *[""] * (span - 1)]]
            for row in list_cells(table)
        ]
        everything = ((0, 0), (-1, -1))
        commands: list[tuple[object, ...]] = [("VALIGN", *everything, table.vertical_alignment.upper())]
        commands += [(f"{side}PADDING", *everything, table.padding) for side in ["LEFT", "RIGHT", "TOP", "BOTTOM"]]
        commands += [("SPAN", (1 + 2 * index, 0), (2 + 2 * index, 0)) for index in range(len(table.groups))]
        if table.rules != "none":
            commands.append(("GRID" if table.rules == "grid" else "LINEBELOW", *everything, 0.5, "black"))
        return platypus.KeepTogether(platypus.Table(rows, [part * width for part in table.widths], style=commands))

    flowables = [build_paragraph(document.title, "left", 12)]
    for block in document.blocks:
        if isinstance(block, Paragraph):
            alignment = "justify" if document.is_justified else "left"
            flowables.append(build_paragraph(" ".join(block.sentences), alignment, 6))
        elif isinstance(block, Fields):
            flowables.append(
                build_printed_form(block) if block.variant % 5 < 3 else build_table(convert_to_table(block))
            )
        else:
            flowables.append(build_table(block))
        flowables.append(platypus.Spacer(1, 0 if isinstance(block, Paragraph) else 14))
    lefts = [MARGIN + index * (width + GUTTER) for index in range(document.column_count)]
    frames = [platypus.Frame(left, MARGIN, width, PAGE_HEIGHT - 2 * MARGIN, 0, 0, 0, 0) for left in lefts]
    platypus.BaseDocTemplate(str(path), pageTemplates=[platypus.PageTemplate(frames=frames)]).build(flowables)


def format_latex_block(block: Paragraph | Fields | Table) -> str:
    if isinstance(block, Paragraph):
        return " ".join(block.sentences)
    if isinstance(block, Fields):
        templates = [r"%s\hfill %s", r"%s \dotfill\ %s", r"\makebox[.5\linewidth][l]{%s}%s"]
        return "\n\n".join(r"\noindent " + templates[block.variant % 3] % pair + r"\strut" for pair in block.pairs)
    bar, kind = "|" * (block.rules == "grid"), block.vertical_alignment[0].replace("t", "p")
    columns = [rf"{kind}{{\dimexpr {width:.3f}\linewidth-{2 * block.padding}pt}}" for width in block.widths]
    commands = {"left": r"\raggedright", "center": r"\centering", "right": r"\raggedleft"}
    source = rf"\noindent\setlength\tabcolsep{{{block.padding}pt}}\begin{{tabular}}{{{bar.join(['', *columns, ''])}}}"
    for row in list_cells(block):
        cells = [
            rf"\multicolumn2{{c{bar}}}{{{text}}}" if span > 1 else f"{commands[to]} {text}" for text, to, span in row
        ]
        source += " & ".join(cells) + r"\tabularnewline" + r"\hline" * (block.rules != "none") + "\n"
    return rf"\bigskip{source}\end{{tabular}}\bigskip"


def print_with_latex(document: Document, path: Path) -> None:
    body = "\n\n".join(map(format_latex_block, document.blocks))
    if document.column_count > 2:
        body = rf"\begin{{multicols}}{document.column_count} {body}\end{{multicols}}"
    source = rf"\documentclass[{max(document.font_size, 10)}pt{',twocolumn' * (document.column_count == 2)}]{{article}}"
    source += rf"\usepackage{{array,multicol}}\usepackage[a4paper,margin={MARGIN}pt]{{geometry}}"
    source += r"\renewcommand\familydefault\sfdefault" * (not document.is_serif)
    source += rf"\title{{{document.title}}}\date{{}}\begin{{document}}\maketitle {body}\end{{document}}"
    path.with_suffix(".tex").write_text(source)
    run_producer(path, "pdflatex", "-interaction=batchmode", path.with_suffix(".tex").name)


PRODUCERS: dict[str, Callable[[Document, Path], None]] = {
    "chromium": print_with_chromium,
    "writer": print_with_writer,
    "calc": print_with_calc,
    "reportlab": print_with_reportlab,
    "latex": print_with_latex,
}
