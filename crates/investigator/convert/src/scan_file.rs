//! Writes the rows of a scan as a file. Parts are encoded in parallel, and appended in any order.

use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, TimestampNanosecondType, UInt64Type};
use arrow_array::{Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, SchemaRef};
use cbb_evidence::TimeWriter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory};

use crate::csv_file::{MAX_CELL_BYTES, RowWriter};
use crate::parquet_file::{ParquetWriter, encode_row_group};
use crate::scan_reader::decode_field_text;
use crate::{END_OF_BATCHES, ExportError, normalize_field};

/// A row group has at least about this many bytes before compression.
const ROW_GROUP_BYTES: usize = 16 << 20;

/// The format of a scan's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanFormat {
    /// Apache Parquet, with the coverage in its metadata.
    Parquet,
    /// An Arrow IPC stream.
    Arrow,
    /// One JSON object per row. Each selected field must have [`crate::FieldType::Json`].
    Jsonl,
    /// RFC 4180 CSV. Each selected field must have [`crate::FieldType::Json`].
    Csv,
}

impl ScanFormat {
    /// Returns the size that the batches of one part should have together.
    pub fn get_part_bytes(self) -> usize {
        if self == Self::Parquet { ROW_GROUP_BYTES } else { 1 }
    }
}

/// Encodes the parts of one file.
pub struct ScanEncoder {
    format: ScanFormat,
    schema: SchemaRef,
    parquet_factory: Option<ArrowRowGroupWriterFactory>,
}

/// Some encoded rows.
pub struct ScanPart {
    bytes: Vec<u8>,
    row_group: Vec<ArrowColumnChunk>,
    /// Whether a row of CSV is long enough to have a cell that [`crate::CellSplitter`] would split.
    pub has_long_row: bool,
}

/// Returns the bytes of one file in order.
pub struct ScanWriter {
    /// What precedes the first part and follows the last one.
    header: Vec<u8>,
    footer: &'static [u8],
    parquet_writer: Option<ParquetWriter>,
}

impl ScanEncoder {
    /// Starts a file of batches with `schema`.
    pub fn start_file(format: ScanFormat, schema: SchemaRef) -> Result<(Self, ScanWriter), ExportError> {
        let parquet = (format == ScanFormat::Parquet).then(|| ParquetWriter::start_file(schema.clone())).transpose()?;
        let (parquet_factory, parquet_writer) = parquet.unzip();
        let (header, footer): (_, &[u8]) = match format {
            ScanFormat::Arrow => {
                (std::mem::take(StreamWriter::try_new(Vec::new(), &schema)?.get_mut()), &END_OF_BATCHES)
            }
            ScanFormat::Csv => {
                // Without the byte order mark, Excel reads the file in the system's legacy encoding.
                let mut writer = RowWriter::new("\u{feff}".into());
                list_text_names(&schema).iter().for_each(|name| writer.push_text(name));
                writer.end_row();
                (writer.output, b"")
            }
            ScanFormat::Parquet | ScanFormat::Jsonl => (Vec::new(), b""),
        };
        Ok((Self { format, schema, parquet_factory }, ScanWriter { header, footer, parquet_writer }))
    }

    /// Encodes `batches`.
    pub fn encode_part(&self, batches: &[RecordBatch]) -> Result<ScanPart, ExportError> {
        let mut part = ScanPart { bytes: Vec::new(), row_group: Vec::new(), has_long_row: false };
        if let Some(factory) = &self.parquet_factory {
            part.row_group = encode_row_group(factory, batches)?;
        } else if self.format == ScanFormat::Arrow {
            let mut writer = StreamWriter::try_new(Vec::new(), &self.schema)?;
            writer.get_mut().clear();
            batches.iter().try_for_each(|batch| writer.write(batch))?;
            part.bytes = std::mem::take(writer.get_mut());
        } else if self.format == ScanFormat::Jsonl {
            batches.iter().for_each(|batch| write_json_lines(batch, &mut part.bytes));
        } else {
            batches.iter().for_each(|batch| append_csv_rows(batch, &mut part));
        }
        Ok(part)
    }
}

impl ScanWriter {
    /// Appends `part`, and returns the next bytes of the file.
    pub fn append_part(&mut self, part: ScanPart) -> Result<Vec<u8>, ExportError> {
        match &mut self.parquet_writer {
            Some(writer) => writer.append_row_group(part.row_group),
            None if self.header.is_empty() => Ok(part.bytes),
            None => Ok([std::mem::take(&mut self.header), part.bytes].concat()),
        }
    }

    /// Returns the last bytes of the file.
    pub fn finish_file(self, coverage: Option<&str>) -> Result<Vec<u8>, ExportError> {
        self.parquet_writer
            .map_or(Ok([&self.header, self.footer].concat()), |writer| writer.finish_file(coverage.map(str::to_owned)))
    }
}

/// Returns the names of the columns in a text format, which has bytes as Base64.
fn list_text_names(schema: &SchemaRef) -> Vec<String> {
    let get_suffix = |data_type: &DataType| if *data_type == DataType::LargeBinary { "_base64" } else { "" };
    schema.fields().iter().map(|field| format!("{}{}", field.name(), get_suffix(field.data_type()))).collect()
}

/// Appends the value of `column` at `row` as JSON. Only selected fields have the type `LargeUtf8`.
fn write_json_value(column: &dyn Array, row: usize, time_writer: &mut TimeWriter, output: &mut Vec<u8>) {
    fn write_value(value: impl serde::Serialize, output: &mut Vec<u8>) {
        serde_json::to_writer(output, &value).expect("writing to a Vec cannot fail");
    }
    match column.data_type() {
        _ if column.is_null(row) => output.extend_from_slice(b"null"),
        DataType::Utf8 => write_value(column.as_string::<i32>().value(row), output),
        DataType::LargeUtf8 => {
            output.extend_from_slice(normalize_field(column.as_string::<i64>().value(row)).as_bytes())
        }
        DataType::UInt64 => write_value(column.as_primitive::<UInt64Type>().value(row), output),
        DataType::Float64 => write_value(column.as_primitive::<Float64Type>().value(row), output),
        DataType::Boolean => write_value(column.as_boolean().value(row), output),
        DataType::Timestamp(..) => {
            time_writer.write(column.as_primitive::<TimestampNanosecondType>().value(row), output)
        }
        DataType::LargeBinary => {
            output.push(b'"');
            base64_simd::STANDARD.encode_append(column.as_binary::<i64>().value(row), output);
            output.push(b'"');
        }
        DataType::List(_) => {
            let (list, offsets) = (column.as_list::<i32>(), column.as_list::<i32>().value_offsets());
            output.push(b'[');
            for index in offsets[row]..offsets[row + 1] {
                output.extend((index > offsets[row]).then_some(b','));
                write_json_value(list.values(), index as usize, time_writer, output);
            }
            output.push(b']');
        }
        DataType::Struct(fields) => {
            for (index, (field, child)) in fields.iter().zip(column.as_struct().columns()).enumerate() {
                output.push(if index == 0 { b'{' } else { b',' });
                write_value(field.name(), output);
                output.push(b':');
                write_json_value(child, row, time_writer, output);
            }
            output.push(b'}');
        }
        _ => output.extend_from_slice(b"null"),
    }
}

fn write_json_lines(batch: &RecordBatch, output: &mut Vec<u8>) {
    let create_column = |(index, (name, column))| {
        let key = format!("{}{}:", if index == 0 { '{' } else { ',' }, serde_json::Value::String(name));
        (key, column, TimeWriter::default())
    };
    let mut columns = Vec::from_iter(
        list_text_names(batch.schema_ref()).into_iter().zip(batch.columns()).enumerate().map(create_column),
    );
    for row in 0..batch.num_rows() {
        for (key, column, time_writer) in &mut columns {
            output.extend_from_slice(key.as_bytes());
            write_json_value(column, row, time_writer, output);
        }
        output.extend_from_slice(b"}\n");
    }
}

fn append_csv_rows(batch: &RecordBatch, part: &mut ScanPart) {
    let mut writer = RowWriter::new(std::mem::take(&mut part.bytes));
    let mut columns = Vec::from_iter(batch.columns().iter().map(|column| (column, TimeWriter::default())));
    for row in 0..batch.num_rows() {
        let row_start = writer.output.len();
        for (column, time_writer) in &mut columns {
            match column.data_type() {
                _ if column.is_null(row) => writer.push_text(""),
                DataType::Utf8 => writer.push_text(column.as_string::<i32>().value(row)),
                DataType::LargeBinary => writer.push_base64(column.as_binary::<i64>().value(row)),
                DataType::Timestamp(..) => {
                    writer.push_time_with(time_writer, column.as_primitive::<TimestampNanosecondType>().value(row));
                }
                DataType::LargeUtf8 => match column.as_string::<i64>().value(row) {
                    "null" => writer.push_text(""),
                    // A spreadsheet would read `-Infinity` as a formula.
                    text if text.starts_with('"') || text == "-Infinity" => writer.push_text(&decode_field_text(text)),
                    text if text.starts_with(['{', '[']) => {
                        writer.push_json_text(|cell| write_json_value(column, row, time_writer, cell))
                    }
                    text => writer.push_plain(text.as_bytes()),
                },
                _ => writer.push_json_text(|cell| write_json_value(column, row, time_writer, cell)),
            }
        }
        writer.end_row();
        part.has_long_row |= writer.output.len() - row_start > MAX_CELL_BYTES;
    }
    part.bytes = writer.output;
}
