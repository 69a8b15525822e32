//! A list of robots in a CSV file, as a spreadsheet saves it.

use std::collections::BTreeMap;

use cbb_api::access::RobotPlacement;
use csv::StringRecord;

/// Spreadsheets choose the delimiter by locale. The header decides which one a file has.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header may follow this many title rows.
const MAX_TITLE_ROW_COUNT: usize = 20;
const NAME_HEADINGS: [&str; 3] = ["name", "robot", "robotname"];
const SITE_HEADINGS: [&str; 2] = ["site", "sitename"];

/// Why a file is not a usable list of robots.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RosterError {
    #[error("no header row with the columns `name` and `site`; for a file without a `site` column, pass --site")]
    NoHeader,
    #[error("line {line}: several columns could be the {column}; keep one of {headings:?}")]
    AmbiguousColumn { line: u64, column: &'static str, headings: Vec<String> },
    #[error("line {line}: the {column} is empty")]
    EmptyCell { line: u64, column: &'static str },
    #[error(
        "line {line}: {cell_count} cells, but the header has {heading_count}; quote a cell that contains the delimiter"
    )]
    ExtraCells { line: u64, cell_count: usize, heading_count: usize },
    #[error("line {line}: a quoted cell continues on the next line; close its quote")]
    LineBreak { line: u64 },
    #[error("line {line}: {text:?} contains a control character")]
    ControlCharacter { line: u64, text: String },
    #[error("line {line}: robot {name:?} is already listed on line {first_line}")]
    Duplicate { line: u64, first_line: u64, name: String },
    #[error("line {line}: the site is {site:?}, but --site is {expected:?}")]
    OtherSite { line: u64, site: String, expected: String },
    #[error("no robots below the header")]
    NoRobots,
}

fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    // Reading flexible records from a string cannot fail.
    let rows = builder.from_reader(text.as_bytes()).into_records().flatten();
    rows.filter(|row| row.iter().any(|cell| !cell.is_empty()))
}

fn get_line(row: &StringRecord) -> u64 {
    row.position().map_or(0, csv::Position::line)
}

fn find_columns(header: &StringRecord, headings: &[&str]) -> Vec<usize> {
    let normalize = |cell: &str| cell.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "");
    (0..header.len()).filter(|&index| headings.contains(&normalize(&header[index]).as_str())).collect()
}

fn find_column(header: &StringRecord, headings: &[&str], column: &'static str) -> Result<Option<usize>, RosterError> {
    match find_columns(header, headings).as_slice() {
        [] => Ok(None),
        [index] => Ok(Some(*index)),
        indexes => Err(RosterError::AmbiguousColumn {
            line: get_line(header),
            column,
            headings: indexes.iter().map(|&index| header[index].to_owned()).collect(),
        }),
    }
}

/// Returns the delimiter and the header's row index, preferring the reading in which the header has the most cells.
fn find_header(text: &str, needs_site: bool) -> Option<(u8, usize)> {
    let is_header = |row: &StringRecord| {
        !find_columns(row, &NAME_HEADINGS).is_empty() && (!needs_site || !find_columns(row, &SITE_HEADINGS).is_empty())
    };
    let candidates = DELIMITERS.into_iter().rev().filter_map(|delimiter| {
        let mut rows = read_rows(text, delimiter).take(MAX_TITLE_ROW_COUNT + 1).enumerate();
        rows.find(|(_, row)| is_header(row)).map(|(index, row)| (row.len(), delimiter, index))
    });
    candidates.max_by_key(|(cell_count, ..)| *cell_count).map(|(_, delimiter, index)| (delimiter, index))
}

/// Returns the robots that `text` lists. `default_site` applies to rows without a site.
pub fn parse_roster(text: &str, default_site: Option<&str>) -> Result<Vec<RobotPlacement>, RosterError> {
    // The reader's line numbers count line feeds that it has consumed.
    let text = &text.replace("\r\n", "\n").replace('\r', "\n");
    let (delimiter, header_index) = find_header(text, default_site.is_none()).ok_or(RosterError::NoHeader)?;
    let mut rows = read_rows(text, delimiter).skip(header_index);
    let header = rows.next().ok_or(RosterError::NoHeader)?;
    let name_column = find_column(&header, &NAME_HEADINGS, "name")?;
    let site_column = find_column(&header, &SITE_HEADINGS, "site")?;
    let mut first_lines = BTreeMap::new();
    let mut robots = Vec::new();
    // Concatenated exports repeat the header.
    for row in rows.filter(|row| *row != header) {
        let line = get_line(&row);
        if row.iter().skip(header.len()).any(|cell| !cell.is_empty()) {
            return Err(RosterError::ExtraCells { line, cell_count: row.len(), heading_count: header.len() });
        }
        let get_cell = |column: Option<usize>| row.get(column?).filter(|cell| !cell.is_empty());
        let name = get_cell(name_column).ok_or(RosterError::EmptyCell { line, column: "name" })?;
        let site = get_cell(site_column).or(default_site).ok_or(RosterError::EmptyCell { line, column: "site" })?;
        if name.contains('\n') || site.contains('\n') {
            return Err(RosterError::LineBreak { line });
        }
        if let Some(text) = [name, site].into_iter().find(|text| text.contains(char::is_control)) {
            return Err(RosterError::ControlCharacter { line, text: text.to_owned() });
        }
        if let Some(expected) = default_site.filter(|expected| *expected != site) {
            return Err(RosterError::OtherSite { line, site: site.to_owned(), expected: expected.to_owned() });
        }
        if let Some(first_line) = first_lines.insert(name.to_owned(), line) {
            return Err(RosterError::Duplicate { line, first_line, name: name.to_owned() });
        }
        robots.push(RobotPlacement { name: name.to_owned(), site: site.to_owned() });
    }
    if robots.is_empty() { Err(RosterError::NoRobots) } else { Ok(robots) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_forms_that_spreadsheets_save() {
        let expected = [("0412", "Köln"), ("lift, 7", "plant")]
            .map(|(name, site)| RobotPlacement { name: name.into(), site: site.into() });
        for text in [
            "name,site\n0412,Köln\n\"lift, 7\",plant",
            "Site;Robot Name;Notes\r\nKöln;0412;\"two\r\nlines\"\r\n;;\r\nplant;lift, 7;\r\n",
            "sep=;\nFleet list;;\n\n NAME ; SITE ;\n 0412 ; Köln ;\nlift, 7;plant;\n",
            "name\tsite\r0412\tKöln\rname\tsite\rlift, 7\tplant\r",
        ] {
            assert_eq!(parse_roster(text, None).as_deref(), Ok(&expected[..]), "{text:?}");
        }
    }

    #[test]
    fn applies_the_default_site_to_a_single_column() {
        let robots = parse_roster("robot\ncart-1\n", Some("plant")).unwrap();
        assert_eq!(robots, [RobotPlacement { name: "cart-1".into(), site: "plant".into() }]);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (text, expected) in [
            ("cart-1,plant\n", "no header row"),
            ("name,robot,site\na,b,c\n", "line 1: several columns could be the name"),
            ("name,site\r\na,plant\r\nb,\r\n", "line 3: the site is empty"),
            ("name,site\nlift, 7,plant\n", "line 2: 3 cells"),
            ("name,site\na,\"plant\nb,plant\n", "line 2: a quoted cell continues"),
            ("name,site\na,plant\nb,plant\na,plant\n", "line 4: robot \"a\" is already listed on line 2"),
            ("name,site\na\tb,plant\n", "line 2: \"a\\tb\" contains a control"),
            ("name,site\n", "no robots"),
        ] {
            let message = parse_roster(text, None).unwrap_err().to_string();
            assert!(message.contains(expected), "{text:?}: {message}");
        }
    }
}
