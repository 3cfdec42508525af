#include "freezeframe/reader.h"

#include "base/bytes.h"
#include "binding.h"
#include "client/conditions.h"
#include "freezeframe/extent.h"
#include "freezeframe/grid.h"
#include "freezeframe/ranking.h"
#include "frontend/doubt_notice.h"
#include "frontend/follow_events.h"
#include "frontend/gap_notice.h"
#include "frontend/late_notice.h"
#include "frontend/read_classes.h"
#include "frontend/report_stream.h"
#include "frontend/sources.h"
#include "frontend/span_start.h"
#include "reader/aliases.h"
#include "text/channel_columns.h"
#include "text/digest_printer.h"

namespace freezeframe::python {
namespace {

// Python has no const, and is given no way to change it.
template <class T>
std::shared_ptr<T> expose(const std::shared_ptr<const T>& object) {
  return std::const_pointer_cast<T>(object);
}

// The columns of a row for each sensor, window and channel. The Python side has the same order. The
// last is empty unless a channel is an int64.
auto read_summary(Reader& reader, std::int64_t from, std::int64_t to, std::uint32_t points,
                  std::optional<std::int64_t> step, const ReadOptions& options) {
  std::shared_ptr<const Dataset> dataset = reader.dataset();
  std::array<tables::ColumnBytes, 10> columns;
  std::size_t rows = 0;
  const auto keep = [&](const Summary& summary) -> Result<> {
    const std::size_t channels = summary.cells.size() / std::max(summary.windows.size(), 1UL);
    tables::ColumnBytes* column = columns.data();
    const auto add = [&](auto cell_of) {
      using Cell = decltype(cell_of(0, 0U));
      auto* cells = reinterpret_cast<Cell*>(column++->extend(summary.cells.size() * sizeof(Cell)));
      for (std::size_t window = 0; window < summary.windows.size(); ++window) {
        for (std::uint32_t channel = 0; channel < channels; ++channel)
          *cells++ = cell_of(window, channel);
      }
    };
    const auto add_field = [&](auto field) {
      add([&](auto window, auto channel) {
        return summary.cells[window * channels + channel].*field;
      });
    };
    add([&](auto, auto) { return summary.sensor; });
    add([](auto, auto channel) { return channel; });
    add([&](auto window, auto) { return summary.windows[window].from; });
    add([&](auto window, auto) { return summary.windows[window].to; });
    add_field(&Summary::Cell::count);
    for (const auto field : {&Summary::Cell::min, &Summary::Cell::mean, &Summary::Cell::max})
      add_field(field);
    add_field(&Summary::Cell::bad);
    rows += summary.cells.size();
    if (column->size() > 0 || !summary.integers.empty()) {
      while (column->size() < (rows - summary.integers.size()) * sizeof(IntegerBounds))
        column->push(IntegerBounds());
      for (const IntegerBounds& bounds : summary.integers) column->push(bounds);
    }
    dataset = summary.dataset;
    check_signals();
    return {};
  };
  without_gil([&] {
    return step ? summary_every(reader, instant(from), instant(to), Duration(*step), options, keep)
                : reader.summary(instant(from), instant(to), points, options, keep);
  });
  std::vector<Buffer> buffers;
  buffers.reserve(columns.size());
  for (tables::ColumnBytes& column : columns) buffers.push_back(Buffer::of(std::move(column)));
  return std::pair(buffers, expose(dataset));
}

// One row for each event, with the layout that the Python side has; and for each `kind` of those,
// its sensor, channel, unit and condition.
auto collect_events(const std::function<Result<>(const EventStream::Each&)>& read) {
  struct EventRow {
    Instant stamp;
    SensorTime time;
    double value;
    std::uint64_t kind;
    std::uint32_t flags;
    std::uint16_t begins;
    std::uint16_t is_integer;
    std::int64_t integer;
  };
  std::vector<EventRow> rows;
  std::vector<std::array<std::string, 4>> kinds;
  std::map<std::tuple<const Sensor*, const Channel*, std::string_view>, std::size_t> places;
  const auto keep = [&](std::span<const Event> events) -> Result<> {
    for (const Event& event : events) {
      const auto [place, fresh] =
          places.try_emplace({event.sensor, event.channel, event.condition}, kinds.size());
      if (fresh) {
        kinds.push_back({event.sensor->name, event.channel->name, unit_label(*event.channel),
                         std::string(event.condition)});
      }
      const bool is_integer = event.channel->field.type == ChannelType::int64;
      rows.push_back({event.stamp, event.time, event.value, place->second, event.flags,
                      event.begins, is_integer,
                      is_integer ? load<std::int64_t>(event.stored.data()) : 0});
    }
    check_signals();
    return {};
  };
  without_gil([&] { return read(keep); });
  return std::pair(Buffer::of(std::move(rows)), kinds);
}

auto read_events(Reader& reader, std::int64_t from, std::int64_t to,
                 const std::vector<std::string>& conditions, const ReadOptions& options) {
  return collect_events([&](const auto& keep) {
    return reader.events(instant(from), instant(to), conditions, options, keep);
  });
}

auto read_next_events(Reader& reader, EventStream& stream) {
  return collect_events([&](const auto& keep) { return follow_events(reader, stream, keep); });
}

// For each sensor, its name, channel and unit; and its value and deviation.
auto read_ranking(Reader& reader, std::int64_t from, std::int64_t to, const std::string& condition,
                  const ReadOptions& options) {
  std::vector<std::array<std::string, 3>> texts;
  std::vector<std::array<double, 2>> numbers;
  for (const Deviation& each : without_gil(
           [&] { return rank_sensors(reader, instant(from), instant(to), condition, options); })) {
    texts.push_back({each.sensor, each.channel, each.unit});
    numbers.push_back({each.value, each.deviation});
  }
  return std::pair(Buffer::of(std::move(numbers)), texts);
}

// Each gap's sensor, ends and late records.
auto read_gaps(Reader& reader, std::int64_t from, std::int64_t to, const ReadOptions& options) {
  const Gaps found = without_gil([&] { return reader.gaps(instant(from), instant(to), options); });
  std::vector<std::array<std::int64_t, 4>> rows;
  rows.reserve(found.gaps.size());
  for (const Gap& gap : found.gaps) {
    rows.push_back({raw(gap.sensor), nanos(gap.from), nanos(gap.to),
                    static_cast<std::int64_t>(gap.late_records)});
  }
  return std::pair(Buffer::of(std::move(rows)), expose(found.dataset));
}

auto sensors_with_gaps(Reader& reader, std::int64_t from, std::int64_t to,
                       const ReadOptions& options) {
  const GilReleased released;
  return find_gap_notice(reader, instant(from), instant(to), options).sensors;
}

std::vector<Instant> instants_of(const std::vector<std::int64_t>& nanos) {
  std::vector<Instant> instants;
  std::ranges::transform(nanos, std::back_inserter(instants), instant);
  return instants;
}

auto sensors_with_late_records(Reader& reader, const std::vector<std::int64_t>& nanos,
                               const ReadOptions& options) {
  const GilReleased released;
  return find_late_notice(reader, instants_of(nanos), options).sensors;
}

auto sensors_in_doubt(Reader& reader, const std::vector<std::int64_t>& nanos,
                      const ReadOptions& options) {
  const GilReleased released;
  return find_doubt_notice(reader, instants_of(nanos), options).sensors;
}

std::vector<std::string> sensors_cut_at_start(Reader& reader, std::int64_t from, std::int64_t to,
                                              const ReadOptions& options) {
  return without_gil([&]() -> Result<std::vector<std::string>> {
    std::vector<std::string> names;
    const std::vector<SensorId> cut = find_sensors_cut_at_start(reader, instant(from), options);
    if (cut.empty()) return names;
    const CatalogView catalog = TRY(reader.catalog_at(instant(to), options));
    names.reserve(cut.size());
    for (const SensorId id : cut) names.push_back(catalog.dataset->find(id)->name);
    return names;
  });
}

ReadOptions with_sources(Reader& reader, std::int64_t to, const ReadOptions& options,
                         const std::vector<std::string>& conditions) {
  const GilReleased released;
  return sources_of(reader, instant(to), options, conditions);
}

ReadOptions with_revision(Reader& reader, std::int64_t to, ReadOptions options,
                          std::optional<std::int64_t> revision,
                          const std::vector<std::string>& conditions) {
  options.with_late = true;
  if (revision) options.revision = instant(*revision);
  return without_gil(
      [&] { return reads::with_revision_for(conditions, reader, instant(to), options); });
}

auto catalog_at(Reader& reader, std::int64_t at, const ReadOptions& options) {
  CatalogView view = without_gil([&] { return reader.catalog_at(instant(at), options); });
  return std::pair(expose(view.dataset), Buffer::of(std::move(view.sensors)));
}

auto dataset_of(Reader& reader, std::int64_t at, const py::buffer& sensors,
                const ReadOptions& options) {
  const Items<SensorId> ids(sensors);
  const auto records = std::make_shared<Records>();
  records->sensor.assign(ids.span().begin(), ids.span().end());
  return expose(without_gil([&] { return reader.dataset_of({instant(at), records}, options); }));
}

std::string verify(Reader& reader, std::int64_t at, const ReadOptions& options,
                   const std::optional<std::string>& expected) {
  return without_gil([&]() -> Result<std::string> {
    const Digests digests = reader.verify(instant(at), options.wait, options.classes);
    TRY(compare_digests(digests, expected.value_or("")));
    return digests.front()->digest.hash;
  });
}

auto read_extent(Reader& reader, const ReadOptions& options) {
  const Extent extent =
      without_gil([&] { return find_extent(reader, {}, options.wait, options.classes); });
  const auto maybe = [](std::optional<Instant> at) {
    return at ? std::optional(nanos(*at)) : std::nullopt;
  };
  std::vector<std::pair<std::int64_t, std::int64_t>> spans;
  spans.reserve(extent.spans.size());
  for (const auto& [from, to] : extent.spans) spans.emplace_back(nanos(from), nanos(to));
  return std::tuple(maybe(extent.first), maybe(extent.last), nanos(extent.stable), spans);
}

// Adds the report's nominal time, its picture's instant and its records, unless there is no more.
// A result that was returned would be lost if a signal's handler raised before it was assigned.
void next_report(ReportStream& stream, py::list taken) {
  const auto report = without_gil([&] {
    return stream.next([](const std::optional<Error>&) -> Result<> {
      check_signals();
      return {};
    });
  });
  if (!report) return;
  taken.append(
      std::tuple(nanos(report->time), nanos(report->picture.at), expose(report->picture.records)));
}

ReportStream subscribe(Reader& reader, double rate, std::optional<std::int64_t> from,
                       const ReadOptions& read, bool gives_up) {
  ReportStream::Options options{.rate = rate, .read = read, .gives_up = gives_up};
  if (from) options.from = instant(*from);
  return without_gil([&] { return ReportStream::open(reader, options); });
}

}  // namespace

void bind_reader(py::module_& module) {
  py::class_<ReadOptions>(module, "ReadOptions")
      .def(py::init([](std::vector<std::string> globs, const Tags& tags, std::int64_t wait,
                       std::optional<unsigned> replica, std::vector<std::string> channels,
                       bool current_names, bool counts, std::vector<std::string> derive) {
        return ReadOptions{.filter = {std::move(globs), tags_of(tags)},
                           .wait = Duration(wait),
                           .replica = replica,
                           .channels = std::move(channels),
                           .current_names = current_names,
                           .counts = counts,
                           .derive = std::move(derive)};
      }))
      .def_property_readonly("revision",
                             [](const ReadOptions& options) {
                               return options.revision ? std::optional(nanos(*options.revision))
                                                       : std::nullopt;
                             })
      .def("allowing_lost",
           [](ReadOptions options, bool allows) {
             options.allow_lost = allows;
             return options;
           })
      .def("of_classes",
           [](ReadOptions options, std::vector<std::string> classes) {
             options.classes = std::move(classes);
             return options;
           })
      .def("with_aliases",
           [](ReadOptions options, const std::vector<std::string>& texts) {
             for (const std::string& text : texts)
               options.aliases.push_back(unwrap(reads::parse_alias(text)));
             return options;
           })
      .def("with_sensors", [](ReadOptions options, const py::buffer& sensors) {
        const Items<SensorId> ids(sensors);
        options.sensors.emplace(ids.span().begin(), ids.span().end());
        return options;
      });

  py::class_<ReportStream>(module, "ReportStream").def("next", next_report);

  py::class_<EventStream>(module, "EventStream")
      .def(py::init([](Reader& reader, std::int64_t from,
                       const std::vector<std::string>& conditions, const ReadOptions& options) {
             return std::make_unique<EventStream>(reader, instant(from), conditions, options);
           }),
           py::keep_alive<1, 2>())
      .def("position", [](const EventStream& stream) { return nanos(stream.position()); });

  py::class_<Reader>(module, "Reader")
      .def(py::init([](const std::string& cluster, const std::string& dataset) {
        return without_gil(
            [&] { return Reader::connect(cluster, dataset, 0, CatalogUse::selected); });
      }))
      .def("at",
           [](Reader& reader, std::int64_t at, const ReadOptions& options) {
             return expose(without_gil([&] { return reader.at(instant(at), options); }).records);
           })
      .def("summary", read_summary)
      .def("events", read_events)
      .def("follow_events", read_next_events)
      .def("rank", read_ranking)
      .def("gaps", read_gaps)
      .def("sensors_with_gaps", sensors_with_gaps)
      .def("sensors_with_late_records", sensors_with_late_records)
      .def("sensors_in_doubt", sensors_in_doubt)
      .def("sensors_cut_at_start", sensors_cut_at_start)
      .def("with_sources", with_sources)
      .def("with_revision", with_revision)
      .def("with_read_classes",
           [](Reader& reader, const ReadOptions& given) {
             without_gil([&] { return reader.fetch_sensors(given); });
             const ReadOptions options = reader.with_read_classes(given);
             return std::pair(options, find_class_notice(reader, options, Caller::library));
           })
      .def("catalog_at", catalog_at)
      .def("dataset_of", dataset_of)
      .def("digest",
           [](Reader& reader, std::int64_t at, const ReadOptions& options) {
             return without_gil([&] { return reader.digest(instant(at), options); }).hash;
           })
      .def("verify", verify)
      .def("subscribe", subscribe, py::keep_alive<0, 1>())
      .def("extent", read_extent)
      .def("stable",
           [](Reader& reader, const ReadOptions& options) {
             return nanos(without_gil([&] { return reader.stable(options); }));
           })
      .def("fetch_dataset", [](Reader& reader) {
        return expose(without_gil([&] { return reader.catalog_now(); }).dataset);
      });
}

}  // namespace freezeframe::python
