#include "arguments.h"

namespace freezeframe::sql {
namespace {

class Value {
 public:
  explicit Value(duckdb_value owned) : value_(owned) {}
  Value(const Value&) = delete;
  ~Value() { duckdb_destroy_value(&value_); }

  bool is_null() const { return value_ == nullptr || duckdb_is_null_value(value_); }
  duckdb_type type() const { return duckdb_get_type_id(duckdb_get_value_type(value_)); }

  Result<std::string> text() const {
    if (is_null()) return fail(ErrorCode::usage, "an argument is NULL");
    char* made = duckdb_get_varchar(value_);
    const absl::Cleanup release = [&] { duckdb_free(made); };
    return std::string(made);
  }

  Result<std::string> instant(bool has_zone) const {
    std::string given = TRY(text());
    switch (type()) {
      case DUCKDB_TYPE_TIMESTAMP_TZ:
        return fmt::format("@{}000", duckdb_get_timestamp_tz(value_).micros);
      case DUCKDB_TYPE_INTEGER:
      case DUCKDB_TYPE_BIGINT:
        return '@' + given;
      case DUCKDB_TYPE_TIMESTAMP_NS:
        return has_zone ? given : given + 'Z';
      case DUCKDB_TYPE_DATE:
        return given + " 00:00";
      default:
        return given;
    }
  }

  Result<std::vector<std::string>> items() const {
    if (type() != DUCKDB_TYPE_LIST) return std::vector(1, TRY(text()));
    std::vector<std::string> texts;
    texts.reserve(duckdb_get_list_size(value_));
    for (idx_t i = 0; i < duckdb_get_list_size(value_); ++i)
      texts.push_back(TRY(Value(duckdb_get_list_child(value_, i)).text()));
    return texts;
  }

 private:
  duckdb_value value_;
};

bool names_a_zone(duckdb_bind_info info, std::span<const char* const> names) {
  return std::ranges::count(names, std::string_view("tz")) > 0 &&
         !Value(duckdb_bind_get_named_parameter(info, "tz")).is_null();
}

}  // namespace

Result<std::vector<std::string>> instants_given(duckdb_bind_info info,
                                                std::span<const char* const> names) {
  std::vector<std::string> texts;
  texts.reserve(duckdb_bind_get_parameter_count(info));
  for (idx_t i = 0; i < duckdb_bind_get_parameter_count(info); ++i)
    texts.push_back(
        TRY(Value(duckdb_bind_get_parameter(info, i)).instant(names_a_zone(info, names))));
  return texts;
}

Result<web::Query> named_given(duckdb_bind_info info, std::span<const char* const> names,
                               const Defaults& defaults) {
  static constexpr std::array<std::string_view, 8> lists{"sensors", "tag",    "class", "channels",
                                                         "alias",   "derive", "where", "condition"};
  web::Request request;
  for (const char* name : names) {
    const Value value(duckdb_bind_get_named_parameter(info, name));
    if (value.is_null()) {
      if (defaults.contains(name)) request.query.emplace(name, defaults.at(name));
      continue;
    }
    std::vector<std::string> items = TRY(value.items());
    if (name == std::string_view("revision") && value.type() != DUCKDB_TYPE_LIST)
      items = {TRY(value.instant(names_a_zone(info, names)))};
    if (items.empty())
      return fail(ErrorCode::usage, "`{}` is empty; leave it out to have all", name);
    if (items.size() > 1 && std::ranges::count(lists, name) == 0)
      return fail(ErrorCode::usage, "`{}` takes one value", name);
    for (const std::string& item : items) request.query.emplace(name, item);
  }
  return web::Query(request);
}

}  // namespace freezeframe::sql
