#include "directory/snapshot_loader.h"

#include <zstd.h>

#include "base/codec.h"
#include "base/thread_context.h"
#include "directory/dataset_index.h"
#include "directory/snapshot_items.h"
#include "wire/batch.h"

namespace freezeframe::directory {
namespace {

using namespace snapshot;

template <class Key, class Value>
void fill(std::map<Key, Value>& map, Pairs<Key, Value>& pairs) {
  for (auto& [key, value] : pairs) map.emplace_hint(map.end(), std::move(key), std::move(value));
}

template <class Key>
void fill(std::set<Key>& set, const std::vector<Key>& keys) {
  set.insert(keys.begin(), keys.end());
}

tl::unexpected<Error> makes_no_sense() {
  return fail(
      ErrorCode::invalid,
      "a snapshot of the catalogue cannot be read; this program may be older than the nodes");
}

Result<Bytes> items_of(const SharedBytes& bytes, std::uint64_t& previous) {
  const auto damaged = [] { return fail(ErrorCode::damaged, "a piece of a snapshot is damaged"); };
  const Result<Piece> piece = deserialize<Piece>(bytes.span(), &bytes);
  if (!piece || piece->previous != previous || piece->size > piece_size_max) return damaged();
  Bytes items(piece->size);
  const std::size_t size =
      ZSTD_decompressDCtx(context_of_this_thread<ZSTD_createDCtx, ZSTD_freeDCtx>(), items.data(),
                          items.size(), piece->frame.span().data(), piece->frame.size());
  if (size != items.size() || checksum(items, previous) != piece->checksum) return damaged();
  previous = piece->checksum;
  return items;
}

}  // namespace

// Takes the items of one piece.
class SnapshotLoader::Items {
 public:
  explicit Items(SnapshotLoader& loader) : loader_(loader), catalog_(loader.state_.catalog) {
    if (const auto found = catalog_.datasets.find(loader.dataset_);
        found != catalog_.datasets.end())
      enter(found->second);
  }

  Result<> operator()(Start& start) {
    catalog_.version = start.version;
    loader_.state_.trace = start.trace;
    loader_.adds_ = start.adds;
    return {};
  }

  Result<> operator()(Cluster& from) {
    catalog_.replace_after = from.replace_after;
    fill(catalog_.racks, from.racks);
    fill(catalog_.successors, from.successors);
    fill(catalog_.dropped_groups, from.dropped_groups);
    catalog_.restoring = from.restoring;
    catalog_.life = from.life;
    fill(catalog_.dropped_lives, from.dropped_lives);
    fill(catalog_.hosts, from.hosts);
    fill(catalog_.drained, from.drained);
    fill(catalog_.credentials, from.credentials);
    fill(catalog_.drained_for_now, from.drained_for_now);
    catalog_.drained_version = from.drained_version;
    fill(catalog_.forced, from.forced);
    return {};
  }

  Result<> operator()(Group& group) {
    const GroupId id = group.id;
    catalog_.groups.emplace_hint(catalog_.groups.end(), id, std::move(group));
    return {};
  }

  Result<> operator()(Chain& chain) {
    loader_.state_.chains.last[chain.anchor] = std::move(chain.last);
    return {};
  }

  Result<> operator()(DatasetStart& from) {
    const auto [place, is_new] = catalog_.datasets.try_emplace(from.head.name);
    if (!is_new || from.sensors > sensors_max) return makes_no_sense();
    Dataset& dataset = place->second;
    static_cast<DatasetHead&>(dataset) = std::move(from.head);
    dataset.sensors.grow_to(from.sensors);
    if (from.scope) dataset.scope = std::make_shared<const Scope>(*from.scope);
    if (from.scope && dataset.scope->takes_all() && !loader_.adds_) return makes_no_sense();
    dataset.life = from.life;
    dataset.created = from.created;
    dataset.least_retention = from.least_retention;
    fill(dataset.loads, from.loads);
    fill(dataset.in_service, from.in_service);
    fill(dataset.doubled_up, from.doubled_up);
    fill(dataset.group_classes, from.group_classes);
    fill(dataset.idle_groups, from.idle_groups);
    fill(dataset.idle_until, from.idle_until);
    fill(dataset.lateness_needs, from.lateness_needs);
    loader_.dataset_ = dataset.name;
    loader_.schema_.reset();
    loader_.next_id_ = 0;
    enter(dataset);
    return {};
  }

  Result<> operator()(SensorRow& row) {
    std::shared_ptr<const Schema>& schema = loader_.schema_;
    if (row.channels) {
      Layout layout = layout_of(*row.channels);
      schema = std::make_shared<const Schema>(Schema{std::move(*row.channels), std::move(layout)});
    }
    if (dataset_ == nullptr || !schema || raw(row.id) < loader_.next_id_ ||
        raw(row.id) >= dataset_->sensors.size())
      return makes_no_sense();
    loader_.next_id_ = raw(row.id) + 1;
    if (const Sensor* known = former_ != nullptr ? former_->find(row.id) : nullptr;
        known != nullptr && known->schema != schema && known->schema->channels == schema->channels)
      schema = known->schema;
    SensorFacts& facts = row.facts;
    index_sensor(*dataset_,
                 dataset_->sensors.put(
                     raw(row.id), {row.id, std::move(facts.name), schema, std::move(facts.tags),
                                   facts.timing, facts.retired, facts.group,
                                   std::move(row.former_groups), std::move(facts.installation),
                                   std::move(facts.new_recordings), facts.pictured_until}));
    return {};
  }

  Result<> operator()(LabelChange& change) {
    if (dataset_ == nullptr || dataset_->find(change.sensor) == nullptr) return makes_no_sense();
    add_change(*dataset_, std::move(change));
    return {};
  }

  Result<> operator()(Firing& firing) {
    if (dataset_ == nullptr) return makes_no_sense();
    dataset_->firings.push_back(std::move(firing));
    return {};
  }

  Result<> operator()(ImportedRows& rows) {
    if (dataset_ == nullptr) return makes_no_sense();
    dataset_->imports[rows.sensor].push_back(rows);
    return {};
  }

  Result<> operator()(Note& note) {
    return loader_.on_note_ ? loader_.on_note_(note.bytes.span()) : Result<>();
  }

  Result<> operator()(End& /*end*/) {
    for (const auto& [name, dataset] : catalog_.datasets) {
      if (dataset.is_whole() && (loader_.adds_ || dataset.sensors.held() < dataset.sensors.size()))
        return makes_no_sense();
    }
    loader_.is_done_ = true;
    return {};
  }

 private:
  void enter(Dataset& dataset) {
    dataset_ = &dataset;
    former_ = loader_.former_ ? loader_.former_->find(dataset.name) : nullptr;
  }

  SnapshotLoader& loader_;
  Catalog& catalog_;
  Dataset* dataset_ = nullptr;
  const Dataset* former_ = nullptr;
};

Result<> SnapshotLoader::take(const SharedBytes& piece) {
  const Bytes bytes = TRY(items_of(piece, previous_));
  Items items(*this);
  for (codec::Reader reader(bytes); !reader.at_end();) {
    Item item;
    reader.get(item);
    if (!reader.ok() || is_done_) return makes_no_sense();
    TRY(std::visit(items, item));
  }
  return {};
}

Result<CatalogState> load_snapshot(std::span<const SharedBytes> pieces) {
  SnapshotLoader loader;
  for (const SharedBytes& piece : pieces) TRY(loader.take(piece));
  if (!loader.is_done() || loader.adds())
    return fail(ErrorCode::damaged, "a snapshot is cut short");
  return std::move(loader.state());
}

void add_sensors_of(const Catalog& addition, Catalog& catalog) {
  for (const auto& [name, more] : addition.datasets) {
    const auto found = catalog.datasets.find(name);
    if (found == catalog.datasets.end() || found->second.is_whole()) continue;
    Dataset& dataset = found->second;
    const SharedVector<Sensor> before = dataset.sensors;
    for (const Sensor& sensor : more.sensors) {
      if (before.find(raw(sensor.id)) == nullptr)
        index_sensor(dataset, dataset.sensors.put(raw(sensor.id), sensor));
    }
    for (const LabelChange& change : more.label_changes) {
      if (before.find(raw(change.sensor)) == nullptr) add_change(dataset, change);
    }
    Scope scope = *dataset.scope;
    scope.add(more.scope->wish());
    // A scope of all would promise sensors that it does not have. Its wishes are all too by then.
    if (!scope.takes_all()) dataset.scope = std::make_shared<const Scope>(std::move(scope));
  }
}

}  // namespace freezeframe::directory
