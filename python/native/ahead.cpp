// The reads that Python makes one after another for one call, so that they take one round trip.
#include "binding.h"
#include "client/ask_ahead.h"
#include "frontend/notices.h"

namespace freezeframe::python {
namespace {

// A range is read only when it is converted, and holds its first pages until then.
constexpr double records_ahead_max = 1 << 20;

Result<> ignore(const auto& /*answer*/) { return {}; }

// An empty span shows whether the start has expired. The names may have been others then, and no
// sensor may have had those channels yet.
Result<> check_start(Reader& reader, Instant from, std::vector<SensorId> sensors,
                     ReadOptions options) {
  options.sensors = std::move(sensors);
  options.channels.clear();
  options.derive.clear();
  options.aliases.clear();
  return reader.range(from, from, options, ignore<Records>);
}

bool is_short(const CatalogView& view, Instant from, Instant to) {
  double rate = 0;
  for (const SensorId id : view.sensors) rate += std::max(view.dataset->find(id)->timing.rate, 1.0);
  return rate * std::chrono::duration<double>(to - from).count() <= records_ahead_max;
}

void rehearse_notices(Reader& reader, Instant from, Instant to, const ReadOptions& options,
                      std::span<const std::string> conditions = {}) {
  find_notices(reader, from, to, options, conditions, Caller::library);
}

ReadOptions ahead_of_range(Reader& reader, std::int64_t start, std::int64_t end,
                           const ReadOptions& given, bool warns, bool reads_records) {
  const GilReleased released;
  return reads::ask_ahead(reader, given, [&](const ReadOptions& options) {
    const Instant from = instant(start);
    const Instant to = instant(end);
    const Result<CatalogView> view = reader.catalog_at(to, options);
    if (!view) return;
    std::ignore = check_start(reader, from, view->sensors, options);
    if (warns) rehearse_notices(reader, from, to, options);
    if (reads_records && is_short(*view, from, to))
      std::ignore = reader.range(from, to, options, ignore<Records>);
  });
}

ReadOptions ahead_of_summary(Reader& reader, std::int64_t from, std::int64_t to,
                             std::optional<std::uint32_t> points, const ReadOptions& given) {
  const GilReleased released;
  return reads::ask_ahead(reader, given, [&](const ReadOptions& options) {
    if (points)
      std::ignore = reader.summary(instant(from), instant(to), *points, options, ignore<Summary>);
    rehearse_notices(reader, instant(from), instant(to), options);
  });
}

ReadOptions ahead_of_events(Reader& reader, std::int64_t from, std::int64_t to,
                            const std::vector<std::string>& conditions, const ReadOptions& given) {
  const GilReleased released;
  return reads::ask_ahead(reader, given, [&](const ReadOptions& options) {
    std::ignore = reader.events(instant(from), instant(to), conditions, options,
                                ignore<std::span<const Event>>);
    rehearse_notices(reader, instant(from), instant(to), options, conditions);
  });
}

}  // namespace

void bind_ahead(py::module_& module) {
  module.def("ahead_of_range", ahead_of_range);
  module.def("ahead_of_summary", ahead_of_summary);
  module.def("ahead_of_events", ahead_of_events);
  module.def("check_start", [](Reader& reader, std::int64_t from, const py::buffer& sensors,
                               const ReadOptions& options) {
    const Items<SensorId> ids(sensors);
    without_gil([&] {
      return check_start(reader, instant(from), {ids.span().begin(), ids.span().end()}, options);
    });
  });
}

}  // namespace freezeframe::python
