#include "session.h"

#include "client/conditions.h"
#include "client/dataset_reads.h"
#include "client/moved_sensors.h"
#include "frontend/read_classes.h"
#include "runtime/cluster/cluster_file.h"
#include "tables/answer_tables.h"
#include "web/read_arguments.h"

namespace freezeframe::sql {
namespace {

// Each has threads and a catalogue of its own.
constexpr std::size_t readers_max = 8;

}  // namespace

Result<TableRead> Session::connect(const std::string& cluster_file, web::Query named) {
  const std::string id = TRY(read_cluster_file(cluster_file)).id;
  const std::lock_guard lock(mutex_);
  cluster_file_ = cluster_file;
  defaults_.clear();
  for (const char* name : {"tz", "with_late", "warn"}) {
    if (const std::optional<std::string> value = named.take(name)) defaults_[name] = *value;
  }
  const auto run = [id](const Give& give) {
    tables::Rows rows(1);
    tables::add_row(rows, id);
    return give(rows);
  };
  return TableRead{{{ColumnSpec("cluster", tables::ColumnType::text)}, run}};
}

Defaults Session::defaults() {
  const std::lock_guard lock(mutex_);
  return defaults_;
}

Result<std::string> Session::usual_cluster() {
  const std::lock_guard lock(mutex_);
  if (!cluster_file_.empty()) return cluster_file_;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing here changes the environment.
  if (const char* file = std::getenv("FREEZEFRAME_CLUSTER")) return file;
  return fail(ErrorCode::usage,
              "first CALL freezeframe_connect('cluster.toml'), or set FREEZEFRAME_CLUSTER");
}

Result<std::shared_ptr<Reader>> Session::reader_of(const Key& key, bool afresh) {
  const std::lock_guard lock(mutex_);
  if (!afresh && readers_.contains(key)) return readers_[key];
  std::shared_ptr<Reader> reader = TRY(Reader::connect(key.first, key.second, threads_to_read()));
  if (readers_.size() == readers_max) readers_.clear();
  return readers_[key] = std::move(reader);
}

Result<TableRead> Session::bind(Read read, const std::vector<std::string>& instants,
                                web::Query named) {
  const std::string zone = named.take("tz").value_or("UTC");
  const Moments moments = TRY(Moments::parse(instants, zone));
  const ReadOptions given = TRY(TRY(named.take_read_arguments()).parse(zone));
  const std::string cluster =
      TRY(named.has("cluster") ? named.require("cluster") : usual_cluster());
  const Key key(cluster, named.take("dataset").value_or("live"));
  const bool warns = !named.has("warn") || TRY(named.take_flag("warn"));
  const auto attempt = [&](bool afresh) -> Result<TableRead> {
    const std::shared_ptr<Reader> reader = TRY(reader_of(key, afresh));
    // Some reads fail only when they run, which is too late to bind again.
    reader->fetch_dataset();
    TRY(ReaderInside::of(*reader).check_not_dropped());
    const ReadOptions options = reader->with_read_classes(given);
    Use use{reader, options, {}, named};
    use.instants = TRY(moments.resolve(*reader, options));
    auto rest = named;
    std::vector<std::string> conditions = rest.take_all("where");
    std::ranges::move(rest.take_all("condition"), std::back_inserter(conditions));
    if (!instants.empty())
      use.options =
          TRY(reads::with_revision_for(conditions, *reader, use.instants.back(), options));
    TableRead table = TRY(read(use));
    if (std::string text = find_class_notice(*reader, options, Caller::library); !text.empty()) {
      table.notices = [text, others = table.notices] {
        std::vector<Notice> notices = others ? others() : std::vector<Notice>();
        notices.push_back({"classes", text});
        return notices;
      };
    }
    if (!warns) table.notices = nullptr;
    return table;
  };
  Result<TableRead> bound = attempt(false);
  // The dataset may have been dropped since its reader connected, and another given its name.
  return !bound && bound.error().code == ErrorCode::lost ? attempt(true) : bound;
}

}  // namespace freezeframe::sql
