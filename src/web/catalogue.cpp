// The pages that say what a dataset holds.
#include "admin/audit.h"
#include "admin/sensor_listing.h"
#include "reader/choice.h"
#include "text/extent_printer.h"
#include "web/read_arguments.h"
#include "web/routes.h"

namespace freezeframe::web {

Result<> serve_sensors(Call& call) {
  SensorFilter filter{.globs = call.query.take_all("sensors")};
  filter.tags = TRY(parse_tags(call.query.take_all("tag")));
  const std::vector<std::string> classes = call.query.take_all("class");
  const std::size_t offset = TRY(call.query.take_number("offset")).value_or(0);
  const std::size_t limit = TRY(call.query.take_number("limit")).value_or(UINT_MAX);
  const std::string name = call.take_dataset();
  TRY(call.query.finish());

  const std::shared_ptr<const Dataset> dataset =
      TRY(TRY(call.site.reader_of(name))->catalog_now({.counts = true})).dataset;
  TRY(reads::check_filter(*dataset, filter));
  const std::vector<SensorId> all = TRY(select_in_classes(*dataset, filter, classes));
  const auto rest = std::span(all).subspan(std::min(offset, all.size()));
  const SensorListing listing(*dataset, TRY(call.site.recent_survey())->reports);
  std::string json = listing.json(rest.first(std::min(limit, rest.size())));

  // The catalogue is still worth having while the records cannot be read.
  const Result<Extent> extent = call.site.extent_of(name);
  if (!extent && extent.error().code == ErrorCode::lost) return fail(extent.error());
  const std::string span = extent ? print_extent(*extent, Notation::json) : "";
  const std::string_view members = extent ? std::string_view(span).substr(1, span.size() - 3)
                                          : R"("first":null,"last":null,"stable":null)";
  json.insert(1, fmt::format(R"({},"matching":{},)", members, all.size()));
  return call.response.write(json);
}

Result<> serve_extent(Call& call) {
  const std::string name = call.take_dataset();
  const ReadOptions options{.classes = call.query.take_all("class")};
  TRY(call.query.finish());
  const Extent extent =
      TRY(options.classes.empty()
              ? call.site.extent_of(name)
              : find_extent(*TRY(call.site.reader_of(name)), {}, options.wait, options.classes));
  return call.response.write(print_extent(extent, Notation::json));
}

Result<> serve_audit(Call& call) {
  const std::optional<std::string> dataset = call.query.take("dataset");
  TRY(call.query.finish());
  return call.response.write(audit_as_json(TRY(read_audit(call.site.cluster_file(), dataset))));
}

}  // namespace freezeframe::web
