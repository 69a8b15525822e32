//! Reads the response of a scan, and gives its selected fields their types.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, LargeStringArray, RecordBatch};
use arrow_ipc::reader::StreamReader;
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaRef};
use bytes::{Buf, Bytes};

/// Types are inferred from at least this many rows, and from more until each field has a value.
const MIN_SAMPLE_ROW_COUNT: usize = 65_536;
const MAX_SAMPLE_BYTES: usize = 128 << 20;
/// A `float64` holds every integer up to this one.
const MAX_EXACT_INTEGER: u128 = 1 << 53;

/// The type of the column of a selected field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FieldType {
    /// `float64`.
    Float,
    /// `int64`.
    Integer,
    /// `true` or `false`.
    Boolean,
    /// The contents of a string, and the JSON text of any other value.
    Text,
    /// The JSON text of every value.
    Json,
}

const TYPE_NAMES: [(&str, FieldType); 5] = [
    ("float", FieldType::Float),
    ("int", FieldType::Integer),
    ("bool", FieldType::Boolean),
    ("text", FieldType::Text),
    ("json", FieldType::Json),
];

/// Splits `PATH` or `PATH:TYPE`. Text after a colon that names no type belongs to the path.
pub fn split_field_type(text: &str) -> (&str, Option<FieldType>) {
    let find_type = |(path, name)| Some((path, FieldType::from_name(name)?));
    text.rsplit_once(':').and_then(find_type).map_or((text, None), |(path, field_type)| (path, Some(field_type)))
}

/// Returns the contents of the JSON value `text` if that is a string, and otherwise `text`.
pub fn decode_field_text(text: &str) -> std::borrow::Cow<'_, str> {
    match text.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(contents) if !contents.contains('\\') => contents.into(),
        // Bytes can hold an unpaired surrogate.
        Some(_) => {
            String::from_utf8_lossy(&serde_json::from_str::<Bytes>(text).unwrap_or_default()).into_owned().into()
        }
        None => text.into(),
    }
}

impl FieldType {
    /// Returns the type that `PATH:name` selects.
    pub fn from_name(name: &str) -> Option<Self> {
        Some(TYPE_NAMES.iter().find(|(known, _)| *known == name)?.1)
    }

    /// Returns the argument of [`Self::from_name`].
    pub fn get_name(self) -> &'static str {
        TYPE_NAMES.iter().find(|(_, known)| *known == self).expect("each type has a name").0
    }

    /// Returns the first type that holds all `values`. A float comes first, because JSON can write the speed 0.0 as `0`.
    fn infer<'a>(values: impl Iterator<Item = &'a str> + Clone) -> Self {
        let is_fitting =
            |field_type: &Self| values.clone().next().is_some() && values.clone().all(|text| field_type.can_hold(text));
        [Self::Float, Self::Integer, Self::Boolean].into_iter().find(is_fitting).unwrap_or(Self::Text)
    }

    /// Returns whether a column of this type holds the JSON value `text` without a loss.
    fn can_hold(self, text: &str) -> bool {
        match self {
            Self::Float => match text.parse::<i128>() {
                Ok(integer) => integer.unsigned_abs() <= MAX_EXACT_INTEGER,
                Err(_) => text.parse::<f64>().is_ok(),
            },
            Self::Integer => text.parse::<i64>().is_ok(),
            Self::Boolean => text.parse::<bool>().is_ok(),
            Self::Text | Self::Json => true,
        }
    }

    fn get_data_type(self) -> DataType {
        match self {
            Self::Float => DataType::Float64,
            Self::Integer => DataType::Int64,
            Self::Boolean => DataType::Boolean,
            Self::Text | Self::Json => DataType::LargeUtf8,
        }
    }

    /// Converts a column of JSON text. A value of another type becomes null.
    pub(crate) fn convert_column(self, column: &ArrayRef) -> ArrayRef {
        let values = iter_values(column);
        match self {
            Self::Float => Arc::new(Float64Array::from_iter(values.map(|value| value?.parse::<f64>().ok()))),
            Self::Integer => Arc::new(Int64Array::from_iter(values.map(|value| value?.parse::<i64>().ok()))),
            Self::Boolean => Arc::new(BooleanArray::from_iter(values.map(|value| value?.parse::<bool>().ok()))),
            Self::Text => Arc::new(LargeStringArray::from_iter(values.map(|value| value.map(decode_field_text)))),
            Self::Json => column.clone(),
        }
    }
}

fn iter_values(column: &ArrayRef) -> impl Iterator<Item = Option<&str>> + Clone {
    column.as_string::<i64>().iter().map(|value| value.filter(|text| *text != "null"))
}

/// The error of reading a scan.
#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    /// The source of the bytes has failed.
    #[error(transparent)]
    Source(io::Error),
    /// The response is malformed, or has ended before its coverage.
    #[error("the scan's response is invalid: {0}")]
    InvalidResponse(String),
    /// A field does not fit the type that its first values have.
    #[error(
        "field {path:?} has the value {value}, which does not fit the type {data_type} of its first values; \
        select it as {path}:text, or as {path}:float to make other values null"
    )]
    TypeMismatch {
        /// The name of the column.
        path: String,
        /// The start of the value's JSON text.
        value: String,
        /// The inferred type.
        data_type: DataType,
    },
}

impl From<ArrowError> for ScanError {
    fn from(error: ArrowError) -> Self {
        match error {
            ArrowError::IoError(_, error) if error.get_ref().is_some() => Self::Source(error),
            error => Self::InvalidResponse(error.to_string()),
        }
    }
}

/// Returns the next bytes of a response, or `None` at its end.
pub type ChunkSource = Box<dyn FnMut() -> io::Result<Option<Bytes>> + Send>;

struct ChunkReader {
    source: ChunkSource,
    chunk: Bytes,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            self.chunk = (self.source)()?.unwrap_or_default();
        }
        (&mut self.chunk).reader().read(buffer)
    }
}

/// For each selected field: its type, and whether that was inferred.
pub type FieldTypes = Vec<(FieldType, bool)>;

/// A value that does not fit the inferred type of its field.
#[derive(Debug)]
pub struct FieldMismatch {
    /// The index of the field among the selected ones.
    pub index: usize,
    /// The type that holds all values that the field has in the batch.
    pub fitting_type: FieldType,
    /// The start of the value's JSON text.
    value: String,
}

/// Returns `batch` with `types` for its last columns, which have JSON text.
pub fn convert_fields(batch: &RecordBatch, types: &FieldTypes) -> Result<RecordBatch, FieldMismatch> {
    let (mut fields, mut columns) = (batch.schema_ref().fields().to_vec(), batch.columns().to_vec());
    let first_index = columns.len() - types.len();
    for (index, &(field_type, is_inferred)) in types.iter().enumerate() {
        let (field, column) = (&mut fields[first_index + index], &mut columns[first_index + index]);
        if let Some(text) = iter_values(column).flatten().find(|text| is_inferred && !field_type.can_hold(text)) {
            let fitting_type = FieldType::infer(iter_values(column).flatten());
            return Err(FieldMismatch { index, fitting_type, value: text.chars().take(40).collect() });
        }
        *field = Field::new(field.name(), field_type.get_data_type(), true).into();
        *column = field_type.convert_column(column);
    }
    Ok(RecordBatch::try_new(Schema::new(fields).into(), columns).expect("each column has the type of its field"))
}

/// Returns the rows of a scan. It fails unless the response ends with its coverage.
pub struct ScanReader {
    stream: StreamReader<ChunkReader>,
    /// Batches that were read to infer types.
    sample: VecDeque<RecordBatch>,
    types: FieldTypes,
    schema: SchemaRef,
    coverage: Option<String>,
}

impl ScanReader {
    /// Starts reading. `types` has one element for each selected field; the first rows decide an absent one.
    pub fn new(source: ChunkSource, types: &[Option<FieldType>]) -> Result<Self, ScanError> {
        let stream = StreamReader::try_new(ChunkReader { source, chunk: Bytes::new() }, None)?;
        let (schema, sample) = (stream.schema(), VecDeque::new());
        let first_index = schema.fields().len().saturating_sub(types.len());
        let is_text = |field: &&Arc<Field>| *field.data_type() == DataType::LargeUtf8;
        if schema.fields()[first_index..].iter().filter(is_text).count() < types.len() {
            return Err(ScanError::InvalidResponse("it lacks a selected field".into()));
        }
        let mut reader = Self { stream, sample, types: Vec::new(), schema, coverage: None };
        let mut unseen_indexes = Vec::from_iter((0..types.len()).filter(|&index| types[index].is_none()));
        let (mut missing_row_count, mut byte_count) =
            (if unseen_indexes.is_empty() { 0 } else { MIN_SAMPLE_ROW_COUNT }, 0);
        while (missing_row_count > 0 || !unseen_indexes.is_empty())
            && byte_count < MAX_SAMPLE_BYTES
            && let Some(batch) = reader.read_untyped_batch()?
        {
            unseen_indexes.retain(|index| iter_values(batch.column(first_index + index)).flatten().next().is_none());
            missing_row_count = missing_row_count.saturating_sub(batch.num_rows());
            byte_count += estimate_batch_bytes(&batch);
            reader.sample.push_back(batch);
        }
        let mut fields = reader.schema.fields().to_vec();
        for (index, stated_type) in (first_index..).zip(types) {
            let sample = reader.sample.iter().flat_map(|batch| iter_values(batch.column(index))).flatten();
            let field_type = stated_type.unwrap_or_else(|| FieldType::infer(sample));
            fields[index] = Field::new(fields[index].name(), field_type.get_data_type(), true).into();
            reader.types.push((field_type, stated_type.is_none()));
        }
        Ok(Self { schema: Schema::new(fields).into(), ..reader })
    }

    /// Starts reading another response to the request of a reader that had `types`.
    pub fn with_types(source: ChunkSource, types: &FieldTypes) -> Result<Self, ScanError> {
        let stated_types = Vec::from_iter(types.iter().map(|(field_type, _)| Some(*field_type)));
        Ok(Self { types: types.clone(), ..Self::new(source, &stated_types)? })
    }

    /// Returns the types of the selected fields.
    pub fn get_types(&self) -> &FieldTypes {
        &self.types
    }

    /// Returns the schema of every batch.
    pub fn get_schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    /// Returns the JSON of the coverage, once [`Self::read_batch`] has returned `None`.
    pub fn get_coverage(&self) -> Option<&str> {
        self.coverage.as_deref().filter(|_| self.sample.is_empty())
    }

    /// Returns the next batch that has rows.
    pub fn read_batch(&mut self) -> Result<Option<RecordBatch>, ScanError> {
        let Some(batch) = self.sample.pop_front().map_or_else(|| self.read_untyped_batch(), |batch| Ok(Some(batch)))?
        else {
            return Ok(None);
        };
        let describe_mismatch = |FieldMismatch { index, value, .. }| {
            let field = self.schema.field(self.schema.fields().len() - self.types.len() + index);
            ScanError::TypeMismatch { path: field.name().clone(), value, data_type: field.data_type().clone() }
        };
        convert_fields(&batch, &self.types).map(Some).map_err(describe_mismatch)
    }

    fn read_untyped_batch(&mut self) -> Result<Option<RecordBatch>, ScanError> {
        while self.coverage.is_none() {
            match self.stream.next().transpose()? {
                Some(batch) if batch.num_rows() == 0 => {}
                Some(batch) => return Ok(Some(batch)),
                None => {
                    let line = io::read_to_string(self.stream.get_mut()).map_err(ScanError::Source)?;
                    let coverage = line.strip_suffix("}\n").map(|start| format!("{start}}}"));
                    self.coverage = Some(
                        coverage.ok_or_else(|| ScanError::InvalidResponse("it ends without its coverage".into()))?,
                    );
                }
            }
        }
        Ok(None)
    }
}

/// Returns about the size of the values of `batch`. Its columns share one buffer, which their own sizes would count repeatedly.
pub fn estimate_batch_bytes(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}

#[cfg(test)]
mod tests {
    use arrow_ipc::writer::StreamWriter;

    use super::*;

    /// Returns a response with one selected field, and one batch for each of `batches`.
    fn encode_response(batches: &[Vec<&str>]) -> Vec<u8> {
        let schema = Arc::new(Schema::new(vec![Field::new("speed", DataType::LargeUtf8, true)]));
        let mut writer = StreamWriter::try_new(Vec::new(), &schema).unwrap();
        for values in batches {
            let column = Arc::new(LargeStringArray::from(values.clone()));
            writer.write(&RecordBatch::try_new(schema.clone(), vec![column]).unwrap()).unwrap();
        }
        [writer.into_inner().unwrap(), b"{}\n".to_vec()].concat()
    }

    fn read_response(response: &[u8], field_type: Option<FieldType>) -> Result<Vec<ArrayRef>, ScanError> {
        let mut chunks = Vec::from_iter(response.chunks(7).map(Bytes::copy_from_slice)).into_iter();
        let mut reader = ScanReader::new(Box::new(move || Ok(chunks.next())), &[field_type])?;
        let columns = std::iter::from_fn(|| reader.read_batch().transpose()).map(|batch| Ok(batch?.column(0).clone()));
        columns.collect::<Result<_, _>>().inspect(|_| assert_eq!(reader.get_coverage(), Some("{}")))
    }

    #[test]
    fn infers_the_type_that_holds_every_sampled_value() {
        let cases: [(_, ArrayRef); 5] = [
            (["0", "null", "-Infinity"], Arc::new(Float64Array::from(vec![Some(0.0), None, Some(f64::NEG_INFINITY)]))),
            (["1", "2", "1800000000000000001"], Arc::new(Int64Array::from(vec![1, 2, 1_800_000_000_000_000_001]))),
            (["true", "false", "true"], Arc::new(BooleanArray::from(vec![true, false, true]))),
            (["1", r#""a\n""#, "[2]"], Arc::new(LargeStringArray::from(vec!["1", "a\n", "[2]"]))),
            (["null"; 3], Arc::new(LargeStringArray::from(vec![None::<&str>; 3]))),
        ];
        for (values, expected) in cases {
            assert_eq!(
                read_response(&encode_response(&[vec![], values.into()]), None).unwrap(),
                [expected],
                "{values:?}"
            );
        }
    }

    #[test]
    fn later_value_of_another_type_fails_unless_the_type_is_stated() {
        let response = encode_response(&[vec!["1.5"; MIN_SAMPLE_ROW_COUNT], vec!["\"fast\""]]);
        assert!(read_response(&response, None).unwrap_err().to_string().contains("speed:text"));
        assert_eq!(read_response(&response, Some(FieldType::Float)).unwrap()[1].null_count(), 1);
    }

    #[test]
    fn every_truncated_response_is_an_error() {
        let response = encode_response(&[vec!["1"], vec!["2"]]);
        for length in 0..response.len() {
            assert!(read_response(&response[..length], Some(FieldType::Json)).is_err(), "length={length}");
        }
    }
}
