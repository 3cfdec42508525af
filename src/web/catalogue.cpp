// The pages that say what a dataset holds.
#include "admin/audit.h"
#include "admin/sensor_listing.h"
#include "reader/choice.h"
#include "text/extent_printer.h"
#include "text/firing_printer.h"
#include "web/read_arguments.h"
#include "web/routes.h"

namespace freezeframe::web {
namespace {

Result<Extent> extent_for(Call& call, const std::string& dataset,
                          const std::vector<std::string>& classes = {}) {
  if (!call.guest && classes.empty()) return call.site.extent_of(dataset);
  const std::shared_ptr<Reader> reader = TRY(call.reader_of(dataset, classes));
  ReadOptions options;
  if (call.guest) options = {call.guest->sensors_in(*reader->dataset()), {call.guest->globs()}};
  const Allowance::Share room = TRY(call.site.room_for(call.response.guest_name, *reader, options));
  return find_extent(*reader, {}, options.wait, classes, options.sensors);
}

Result<std::vector<SensorId>> select_for(const Call& call, const Dataset& dataset,
                                         const SensorFilter& filter,
                                         const std::vector<std::string>& classes) {
  if (!call.guest) {
    TRY(reads::check_filter(dataset, filter));
    return select_in_classes(dataset, filter, classes);
  }
  std::vector<SensorId> ids = TRY(call.guest->select(dataset, filter));
  std::erase_if(ids, [&](SensorId id) { return !dataset.is_in(classes, dataset.find(id)->group); });
  return ids;
}

}  // namespace

Result<> serve_sensors(Call& call) {
  SensorFilter filter{.globs = call.query.take_all("sensors")};
  filter.tags = TRY(parse_tags(call.query.take_all("tag")));
  const std::vector<std::string> derive = call.query.take_all("derive");
  const std::vector<std::string> classes = call.query.take_all("class");
  const std::size_t offset = TRY(call.query.take_number("offset")).value_or(0);
  const std::size_t limit = TRY(call.query.take_number("limit")).value_or(UINT_MAX);
  const std::string name = call.take_dataset();
  TRY(call.query.finish());

  const std::shared_ptr<Reader> reader = TRY(call.reader_of(name, classes));
  std::shared_ptr<const Dataset> dataset = TRY(reader->catalog_now({.counts = true})).dataset;
  const std::vector<SensorId> all = TRY(select_for(call, *dataset, filter, classes));
  if (!derive.empty()) {
    ReadOptions options{.sensors = all, .derive = derive};
    if (call.guest) options.referable = call.guest->sensors_in(*dataset);
    dataset = TRY(reader->catalog_now(options)).dataset;
  }
  if (call.guest) {
    call.guest->may_be_shown(reader, all);
    dataset = call.guest->without_private_tags(*dataset);
  }
  const auto rest = std::span(all).subspan(std::min(offset, all.size()));
  // Why a record was rejected may name another sensor.
  const SensorListing listing =
      call.guest ? SensorListing(*dataset, {})
                 : SensorListing(*dataset, TRY(call.site.recent_survey())->reports);
  std::string json = listing.json(rest.first(std::min(limit, rest.size())));

  // The catalogue is still worth having while the records cannot be read.
  const Result<Extent> extent = extent_for(call, name);
  if (!extent && extent.error().code == ErrorCode::lost) return fail(extent.error());
  const std::string span = extent ? print_extent(*extent, Notation::json) : "";
  const std::string_view members = extent ? std::string_view(span).substr(1, span.size() - 3)
                                          : R"("first":null,"last":null,"stable":null)";
  json.insert(1, fmt::format(R"({},"matching":{},)", members, all.size()));
  return call.response.write(json);
}

Result<> serve_extent(Call& call) {
  const std::string name = call.take_dataset();
  const std::vector<std::string> classes = call.query.take_all("class");
  TRY(call.query.finish());
  return call.response.write(print_extent(TRY(extent_for(call, name, classes)), Notation::json));
}

Result<> serve_firings(Call& call) {
  const std::size_t limit = TRY(call.query.take_number("limit")).value_or(UINT_MAX);
  const std::string format = call.query.take("format").value_or("json");
  const FiringColumns columns{TRY(call.query.take_flag("details"))};
  const std::string name = call.take_dataset();
  TRY(call.query.finish());
  if (format != "json" && format != "csv")
    return fail(ErrorCode::usage, "the format must be json or csv");
  const auto dataset = TRY(TRY(call.reader_of(name))->catalog_now({.counts = true})).dataset;
  call.response.type = format == "csv" ? "text/csv; charset=utf-8" : "application/x-ndjson";
  return call.response.write(
      print_firings(*dataset, format == "csv" ? Notation::csv : Notation::json, limit, columns));
}

Result<> serve_audit(Call& call) {
  const std::optional<std::string> dataset = call.query.take("dataset");
  TRY(call.query.finish());
  return call.response.write(audit_as_json(TRY(read_audit(call.site.cluster_file(), dataset))));
}

}  // namespace freezeframe::web
