#include "frontend/matrix_output.h"

#include <set>

#include "base/fail.h"
#include "base/numbers.h"
#include "freezeframe/matrix.h"
#include "tables/arrow_stream.h"
#include "text/channel_columns.h"
#include "text/rows.h"

namespace freezeframe {
namespace {

// A sensor may be named `time`, or after a rename as another is.
std::vector<std::string> headings_of(const Matrix& matrix) {
  std::vector<std::string> headings{"time"};
  std::set<std::string> taken{"time"};
  for (const Matrix::Column& column : matrix.columns) {
    std::string& heading = headings.emplace_back(column.name);
    while (!taken.insert(heading).second) heading.insert(0, "values.");
  }
  return headings;
}

std::vector<tables::ColumnSpec> matrix_columns(const Matrix& matrix) {
  const std::vector<std::string> headings = headings_of(matrix);
  std::vector<tables::ColumnSpec> specs{{headings[0], tables::ColumnType::instant}};
  for (const Matrix::Column& column : matrix.columns) {
    specs.emplace_back(headings[specs.size()], tables::column_type_of(matrix.type)).unit =
        unit_label(column.channel);
  }
  return specs;
}

Result<> add_to_stream(const Matrix& matrix, tables::ArrowStream& stream) {
  tables::Rows& rows = stream.rows;
  rows.count = matrix.times.size();
  rows.columns[0].values.append(matrix.times.data(), std::span(matrix.times).size_bytes());
  const std::size_t size = rows.count * number_size(matrix.type);
  for (std::size_t column = 0; column < matrix.columns.size(); ++column)
    rows.columns[column + 1].values.append(matrix.values.data() + column * size, size);
  return stream.flush();
}

RowPrinter matrix_printer(const Matrix& matrix, Notation notation) {
  std::vector<std::string> headings;
  for (const std::string& heading : headings_of(matrix)) {
    std::string& text = headings.emplace_back();
    append_text(text, heading, notation);
    if (notation == Notation::json) text = text.substr(1, text.size() - 2);  // It adds the quotes.
  }
  return {notation, std::move(headings)};
}

Result<> print_matrix_rows(const Matrix& matrix, RowPrinter& printer, const AnswerOutput& output) {
  constexpr std::size_t bytes_at_once = 64 << 10;
  std::string text;
  for (std::size_t row = 0; row < matrix.times.size(); ++row) {
    std::vector<std::string> cells(matrix.columns.size() + 1);
    cells[0] = printer.instant(matrix.times[row]);
    for (std::size_t column = 0; column < matrix.columns.size(); ++column) {
      const double value = matrix.value(row, column);
      matrix.columns[column].channel.field.type == ChannelType::float32
          ? append_number(cells[column + 1], static_cast<float>(value), output.notation)
          : append_number(cells[column + 1], value, output.notation);
    }
    printer.add(std::move(cells));
    if ((text += printer.take_ready()).size() >= bytes_at_once)
      TRY(output.write(std::exchange(text, {})));
  }
  return text.empty() ? Result<>() : output.write(text);
}

}  // namespace

Result<std::size_t> write_matrix(const AnswerOutput& output, Instant from, Instant to,
                                 double rate) {
  std::optional<tables::ArrowStream> stream;
  std::optional<RowPrinter> printer;
  std::size_t rows = 0;
  TRY(stream_matrix(output.reader, from, to, rate, output.options, [&](const Matrix& part) {
    rows += part.times.size();
    if (output.is_arrow) {
      if (!stream) stream.emplace(matrix_columns(part), output.write);
      return add_to_stream(part, *stream);
    }
    if (!printer) printer = matrix_printer(part, output.notation);
    return print_matrix_rows(part, *printer, output);
  }));
  TRY(stream ? stream->finish() : output.write(printer->take()));
  return rows;
}

}  // namespace freezeframe
