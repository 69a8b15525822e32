//! Parquet with the columns of the Arrow table, one row group per part.

use std::ops::Range;

use arrow_array::RecordBatch;
use arrow_schema::SchemaRef;
use cbb_evidence::Answer;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;

use crate::encoder::{COVERAGE_KEY, SharedBuffer, encode_coverage};
use crate::table::build_event_batch;
use crate::{ExportError, FileEncoder};

/// Columns whose values are distinct and unordered, so that dictionaries and statistics gain nothing.
const OPAQUE_COLUMNS: [&str; 2] = ["hash", "payload"];

/// Writes Parquet. The file's key-value metadata has the coverage.
pub struct ParquetEncoder {
    factory: ArrowRowGroupWriterFactory,
}

/// The file that row groups are appended to.
pub struct ParquetWriter {
    file: SerializedFileWriter<SharedBuffer>,
    output: SharedBuffer,
}

impl ParquetWriter {
    /// Returns the factory for [`encode_row_group`], and the file.
    pub(crate) fn start_file(schema: SchemaRef) -> Result<(ArrowRowGroupWriterFactory, Self), ExportError> {
        let mut properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
        for column in OPAQUE_COLUMNS {
            properties = properties
                .set_column_dictionary_enabled(column.into(), false)
                .set_column_statistics_enabled(column.into(), EnabledStatistics::None);
        }
        let output = SharedBuffer::default();
        let (file, factory) =
            ArrowWriter::try_new(output.clone(), schema, Some(properties.build()))?.into_serialized_writer()?;
        Ok((factory, Self { file, output }))
    }

    /// Returns the next bytes of the file.
    pub(crate) fn append_row_group(&mut self, chunks: Vec<ArrowColumnChunk>) -> Result<Vec<u8>, ExportError> {
        let mut row_group = self.file.next_row_group()?;
        chunks.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut row_group))?;
        row_group.close()?;
        Ok(self.output.take_bytes())
    }

    /// Returns the last bytes of the file, whose metadata has the JSON `coverage`.
    pub(crate) fn finish_file(mut self, coverage: Option<String>) -> Result<Vec<u8>, ExportError> {
        if let Some(coverage) = coverage {
            self.file.append_key_value_metadata(KeyValue::new(COVERAGE_KEY.into(), coverage));
        }
        self.file.close()?;
        Ok(self.output.take_bytes())
    }
}

pub(crate) fn encode_row_group(
    factory: &ArrowRowGroupWriterFactory,
    batches: &[RecordBatch],
) -> Result<Vec<ArrowColumnChunk>, ExportError> {
    // The row group's index matters only to encryption.
    let mut column_writers = factory.create_column_writers(0)?;
    for batch in batches {
        let mut column_writers = column_writers.iter_mut();
        for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            for (leaf, column_writer) in compute_leaves(field, column)?.iter().zip(&mut column_writers) {
                column_writer.write(leaf)?;
            }
        }
    }
    column_writers.into_iter().map(|column_writer| Ok(column_writer.close()?)).collect()
}

impl FileEncoder for ParquetEncoder {
    type Part = Vec<ArrowColumnChunk>;
    /// The file, and its coverage.
    type Writer = (ParquetWriter, String);
    const PART_BYTES: usize = 4 << 20;

    fn start_file(answer: &Answer) -> Result<(Self, Self::Writer), ExportError> {
        let (factory, writer) = ParquetWriter::start_file(build_event_batch(answer, 0..0)?.schema())?;
        Ok((Self { factory }, (writer, encode_coverage(answer))))
    }

    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<Self::Part, ExportError> {
        encode_row_group(&self.factory, &[build_event_batch(answer, positions)?])
    }

    fn append_part((writer, _): &mut Self::Writer, part: Self::Part) -> Result<Vec<u8>, ExportError> {
        writer.append_row_group(part)
    }

    fn finish_file((writer, coverage): Self::Writer) -> Result<Vec<u8>, ExportError> {
        writer.finish_file(Some(coverage))
    }
}
