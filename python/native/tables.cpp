// Records as columns, for columns.py.
#include "base/numbers.h"
#include "binding.h"
#include "client/matrix.h"
#include "freezeframe/grid.h"
#include "runtime/clock.h"
#include "spelling.h"
#include "tables/range_rows.h"
#include "text/channel_columns.h"

namespace freezeframe::python {
namespace {

using tables::ColumnSpec;
using tables::RecordKind;
using tables::RecordTable;
using tables::Rows;

// Each column's name, its type as NumPy writes that, and its unit.
auto describe_columns(const RecordTable& table) {
  static constexpr std::array formats{"f4", "f8",     "i2",    "i4",  "i8",  "u2",  "u4",
                                      "?",  "M8[ns]", "label", "V{}", "S{}", "text"};
  std::vector<std::array<std::string, 3>> columns;
  for (const ColumnSpec& spec : table.specs()) {
    const char* format = formats.at(static_cast<std::size_t>(spec.type));
    columns.push_back({spec.name, fmt::format(fmt::runtime(format), spec.size), spec.unit});
  }
  return columns;
}

// The three parts of each column, with no values if it is implied. The rows are left empty.
auto take_buffers(Rows& rows) {
  const auto take = [](tables::ColumnBytes& bytes) { return Buffer::of(std::move(bytes), true); };
  std::vector<std::tuple<std::optional<Buffer>, Buffer, Buffer>> buffers;
  buffers.reserve(rows.columns.size());
  for (tables::ColumnData& column : rows.columns) {
    std::optional<Buffer> values;
    if (column.implied == tables::Implied::no) values = take(column.values);
    buffers.emplace_back(std::move(values), take(column.missing), take(column.texts));
  }
  rows.clear();
  return buffers;
}

auto buffers_of(const RecordTable& table, const tables::PagePart& page) {
  Rows rows(table.specs().size());
  without_gil([&] { return table.append(page, rows); });
  return take_buffers(rows);
}

// Asking Python takes its lock, which is too slow to do for each page.
std::function<void()> signal_checks() {
  static constexpr Duration check_every = 20ms;
  return [due = steady_now() + check_every]() mutable {
    if (steady_now() < due) return;
    check_signals();
    due = steady_now() + check_every;
  };
}

// Gives `each` about `rows_wanted` rows at a time, or else all at once. It is called at least once.
void read_range(const RecordTable& table, Reader& reader, std::int64_t from, std::int64_t to,
                std::optional<std::int64_t> step, const ReadOptions& options, bool as_stored,
                bool writable, std::optional<std::size_t> rows_wanted, const py::function& each) {
  const tables::RangeRead read{reader,
                               instant(from),
                               instant(to),
                               options,
                               as_stored ? RangeOrder::stored : RangeOrder::time,
                               !writable};
  const std::function<void()> check = signal_checks();
  Rows rows(table.specs().size());
  bool has_given = false;
  const auto give = [&](Rows& batch) -> Result<> {
    const py::gil_scoped_acquire held;
    each(take_buffers(batch));
    has_given = true;
    return {};
  };
  const auto add_picture = [&](const Picture& one) -> Result<> {
    TRY(table.append({.records = *one.records, .at = one.at}, rows));
    check();
    return rows.count >= rows_wanted.value_or(SIZE_MAX) ? give(rows) : Result<>();
  };
  without_gil([&]() -> Result<> {
    if (step)
      return pictures_every(reader, read.from, read.to, Duration(*step), options, add_picture);
    if (!rows_wanted) {
      rows = TRY(tables::load_rows(read, table, check));
      return {};
    }
    const std::size_t least = std::clamp<std::size_t>(*rows_wanted, 1, SIZE_MAX / 2);
    TRY(tables::stream_rows(read, table, {least, 2 * least}, give, check));
    return {};
  });
  if (rows.count > 0 || !has_given) each(take_buffers(rows));
}

// Its times, its columns' names and units, its values, and the size of each.
auto matrix_of(Reader& reader, std::int64_t from, std::int64_t to, double rate,
               const ReadOptions& options) {
  Matrix matrix = without_gil([&] {
    return read_matrix(reader, instant(from), instant(to), rate, options, signal_checks());
  });
  std::vector<std::string> names;
  std::vector<std::string> units;
  for (const Matrix::Column& column : matrix.columns) {
    names.push_back(column.name);
    units.push_back(unit_label(column.channel));
  }
  const auto values = std::make_shared<Bytes>(std::move(matrix.values));
  return std::tuple(Buffer::of(std::move(matrix.times)), names, units,
                    Buffer{values, std::as_bytes(std::span(*values)), true},
                    number_size(matrix.type));
}

auto read_rejected(Reader& reader, std::int64_t from, std::int64_t to, const ReadOptions& options,
                   bool is_long) {
  Records all;
  std::vector<Verdict> reasons;
  const auto keep = [&](const Records& page, std::span<const Verdict> verdicts) -> Result<> {
    all.append(page, 0, page.size());
    reasons.insert(reasons.end(), verdicts.begin(), verdicts.end());
    return {};
  };
  without_gil([&] { return reader.rejected(instant(from), instant(to), options, keep); });
  const std::set sensors(all.sensor.begin(), all.sensor.end());
  if (!sensors.empty()) without_gil([&] { return reader.dataset_with(*sensors.rbegin()); });
  CatalogView view = without_gil([&] { return reader.catalog_of_rejected(instant(to), options); });
  view.sensors.assign(sensors.begin(), sensors.end());
  const auto table = std::make_shared<RecordTable>(view, RecordKind::rejected, is_long);
  return std::pair(table, buffers_of(*table, {.records = all, .reasons = reasons}));
}

std::map<std::string, Buffer> views_of(const std::shared_ptr<Records>& records) {
  const auto view = [&](const auto& column) {
    return Buffer{records, std::as_bytes(std::span(column))};
  };
  return {{"sensor", view(records->sensor)},
          {"stamp", view(records->stamp)},
          {"time", view(records->time)},
          {"flags", view(records->flags)},
          {"values", view(records->values)}};
}

}  // namespace

void bind_tables(py::module_& module) {
  py::class_<Records, std::shared_ptr<Records>>(module, "Records")
      .def(py::init())
      .def("views", views_of);
  py::enum_<RecordKind>(module, "RecordKind")
      .value("range", RecordKind::range)
      .value("picture", RecordKind::picture)
      .value("pictures", RecordKind::pictures);
  py::class_<RecordTable, std::shared_ptr<RecordTable>>(module, "RecordTable")
      .def(py::init([](const std::shared_ptr<Dataset>& dataset, const py::buffer& sensors,
                       RecordKind kind, bool is_long) {
        const Items<SensorId> ids(sensors);
        const CatalogView view{dataset, {ids.span().begin(), ids.span().end()}};
        return std::make_shared<RecordTable>(view, kind, is_long);
      }))
      .def("columns", describe_columns)
      .def("labels", [](const RecordTable& table,
                        std::size_t column) { return table.specs().at(column).labels; })
      .def("of_picture",
           [](const RecordTable& table, const Records& records, std::int64_t at) {
             return buffers_of(table, {.records = records, .at = instant(at)});
           })
      .def("read_range", read_range);
  module.def("spell_out", spell_out<std::int32_t>);
  module.def("spell_out_large", spell_out<std::int64_t>);
  module.def("read_matrix", matrix_of);
  module.def("read_rejected", read_rejected);
}

}  // namespace freezeframe::python
