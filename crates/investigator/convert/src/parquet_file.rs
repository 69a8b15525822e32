//! Parquet with the columns of the Arrow table, one row group per part.

use std::ops::Range;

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

impl FileEncoder for ParquetEncoder {
    type Part = Vec<ArrowColumnChunk>;
    type Writer = ParquetWriter;
    const PART_BYTES: usize = 4 << 20;

    fn start_file(answer: &Answer) -> Result<(Self, ParquetWriter), ExportError> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_key_value_metadata(Some(vec![KeyValue::new(COVERAGE_KEY.into(), encode_coverage(answer))]));
        for column in OPAQUE_COLUMNS {
            properties = properties
                .set_column_dictionary_enabled(column.into(), false)
                .set_column_statistics_enabled(column.into(), EnabledStatistics::None);
        }
        let (output, schema) = (SharedBuffer::default(), build_event_batch(answer, 0..0)?.schema());
        let writer = ArrowWriter::try_new(output.clone(), schema, Some(properties.build()))?;
        let (file, factory) = writer.into_serialized_writer()?;
        Ok((Self { factory }, ParquetWriter { file, output }))
    }

    fn encode_part(&self, answer: &Answer, positions: Range<usize>) -> Result<Self::Part, ExportError> {
        let batch = build_event_batch(answer, positions)?;
        // The row group's index matters only to encryption.
        let mut column_writers = self.factory.create_column_writers(0)?.into_iter();
        let mut chunks = Vec::new();
        for (field, column) in batch.schema().fields().iter().zip(batch.columns()) {
            for (leaf, mut column_writer) in compute_leaves(field, column)?.iter().zip(&mut column_writers) {
                column_writer.write(leaf)?;
                chunks.push(column_writer.close()?);
            }
        }
        Ok(chunks)
    }

    fn append_part(writer: &mut ParquetWriter, part: Self::Part) -> Result<Vec<u8>, ExportError> {
        let mut row_group = writer.file.next_row_group()?;
        part.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut row_group))?;
        row_group.close()?;
        Ok(writer.output.take_bytes())
    }

    fn finish_file(writer: ParquetWriter) -> Result<Vec<u8>, ExportError> {
        writer.file.close()?;
        Ok(writer.output.take_bytes())
    }
}
