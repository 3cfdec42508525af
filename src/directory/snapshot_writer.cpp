#include "directory/snapshot_writer.h"

#include <zstd.h>

#include <deque>

#include "base/codec.h"
#include "base/thread_context.h"
#include "directory/dataset_index.h"
#include "directory/snapshot_items.h"

namespace freezeframe::directory {
namespace {

using namespace snapshot;

constexpr std::size_t usual_piece_bytes = 512 << 10;

// Trying one sensor takes about as long as encoding this many bytes.
constexpr std::size_t bytes_per_try = 8;

template <class Key, class Value>
Pairs<Key, Value> listed(const std::map<Key, Value>& map) {
  Pairs<Key, Value> pairs;
  pairs.reserve(map.size());
  for (const auto& [key, value] : map) pairs.push_back({key, value});
  return pairs;
}

template <class Key>
std::vector<Key> listed(const std::set<Key>& set) {
  return {set.begin(), set.end()};
}

Cluster cluster_of(const Catalog& of) {
  return {of.replace_after,
          listed(of.racks),
          listed(of.successors),
          listed(of.dropped_groups),
          of.restoring,
          of.life,
          listed(of.dropped_lives),
          listed(of.hosts),
          listed(of.drained),
          listed(of.credentials),
          listed(of.drained_for_now),
          of.drained_version,
          listed(of.forced)};
}

DatasetStart start_of(const Dataset& of, const Scope* scope, bool adds) {
  const auto sensors = static_cast<std::uint32_t>(of.sensors.size());
  const std::optional<Wish> wish = scope != nullptr ? std::optional(scope->wish()) : std::nullopt;
  if (adds) return {{.name = of.name}, sensors, wish, of.life};
  return {static_cast<const DatasetHead&>(of),
          sensors,
          wish,
          of.life,
          of.created,
          of.least_retention,
          listed(of.loads),
          listed(of.in_service),
          listed(of.doubled_up),
          listed(of.group_classes),
          listed(of.idle_groups),
          listed(of.idle_until),
          listed(of.lateness_needs)};
}

bool has_changed_class(const Dataset& dataset, const Sensor& sensor) {
  return std::ranges::any_of(sensor.former_groups, [&](GroupId group) {
    return dataset.class_of(group) != dataset.class_of(sensor.group);
  });
}

}  // namespace

Piece snapshot::piece_of(ByteSpan items, std::uint64_t previous) {
  Bytes frame(ZSTD_compressBound(items.size()));
  const std::size_t size =
      ZSTD_compressCCtx(context_of_this_thread<ZSTD_createCCtx, ZSTD_freeCCtx>(), frame.data(),
                        frame.size(), items.data(), items.size(), 1);
  CHECK(ZSTD_isError(size) == 0, "a piece packs within zstd's bound");
  frame.resize(size);
  return {previous, static_cast<std::uint32_t>(items.size()), checksum(items, previous),
          SharedBytes(std::move(frame))};
}

class SnapshotWriter::Impl {
 public:
  Impl(StatePtr state, const SnapshotOrder& order, std::size_t piece_bytes,
       std::function<Bytes()> notes)
      : state_(std::move(state)), piece_bytes_(piece_bytes) {
    std::map<std::string, Scope> scopes;
    if (order.datasets) {
      for (const auto& [dataset, wish] : *order.datasets) scopes[dataset].add(wish);
    }
    const Catalog& catalog = state_->catalog;
    const bool adds = order.adds && order.datasets;
    put(Start{catalog.version, state_->trace, adds});
    if (!adds) {
      put(cluster_of(catalog));
      for_each(catalog.groups, [this](const auto& each) { put(each.second); });
      for_each(state_->chains.last, [this](auto& each) { put(Chain{each.first, each.second}); });
    }
    for (const auto& [name, dataset] : catalog.datasets) {
      const auto scope = scopes.find(name);
      if (scope == scopes.end()) {
        if (!adds) order.datasets ? plan_part(dataset, {}, false) : plan_all(dataset);
      } else if (!adds && (scope->second.takes_all() || items_in(dataset) <= order.small)) {
        plan_all(dataset);
      } else {
        plan_part(dataset, scope->second, adds);
      }
    }
    tasks_.emplace_back([this, notes = std::move(notes)] {
      Bytes note = notes ? notes() : Bytes();
      const bool is_over = note.empty();
      is_over ? put(End{}) : put(Note{SharedBytes(std::move(note))});
      return is_over;
    });
  }

  std::optional<SharedBytes> step() {
    for (tries_ = 0; !tasks_.empty() && items_.size() < piece_bytes_;) {
      if (tries_ * bytes_per_try >= piece_bytes_) return std::nullopt;
      if (tasks_.front()()) tasks_.pop_front();
    }
    const Piece piece = piece_of(items_, previous_);
    previous_ = piece.checksum;
    items_ = Bytes();
    return SharedBytes(serialize(piece));
  }

  bool is_done() const { return tasks_.empty(); }

 private:
  // The part of one dataset that a scope takes.
  struct Choice {
    Scope scope;
    std::vector<SensorId> sensors;
    std::vector<std::size_t> changes;
  };

  template <class Kind>
  void put(const Kind& item) {
    codec::Writer writer(items_);
    writer.put(static_cast<std::uint8_t>(boost::mp11::mp_find<Item, Kind>::value));
    writer.put(item);
  }

  void put_sensor(const Sensor& sensor) {
    SensorRow row{sensor.id, facts_of(sensor), sensor.former_groups};
    row.facts.new_recordings = sensor.recordings;
    if (std::exchange(schema_, sensor.schema.get()) != sensor.schema.get())
      row.channels = schema_->channels;
    put(row);
  }

  void once(std::function<void()> work) {
    tasks_.emplace_back([work = std::move(work)] {
      work();
      return true;
    });
  }

  // `items` may change until its turn comes.
  template <class Items, class Visit>
  void for_each(const Items& items, Visit visit) {
    tasks_.emplace_back([&items, visit, next = std::optional<decltype(items.begin())>()]() mutable {
      if (!next) next = items.begin();
      if (*next == items.end()) return true;
      visit(*(*next)++);
      return false;
    });
  }

  void plan_start(const Dataset& dataset, const Scope* scope, bool adds) {
    once([this, &dataset, scope, adds] {
      schema_ = nullptr;
      put(start_of(dataset, scope, adds));
    });
  }

  void plan_all(const Dataset& dataset) {
    plan_start(dataset, dataset.scope.get(), false);
    for_each(dataset.sensors, [this](const Sensor& sensor) { put_sensor(sensor); });
    for_each(dataset.label_changes, [this](const LabelChange& change) { put(change); });
    for_each(dataset.firings, [this](const Firing& firing) { put(firing); });
    for_each(dataset.imports, [this](const auto& each) {
      for (const ImportedRows& rows : each.second) put(rows);
    });
  }

  void plan_part(const Dataset& dataset, const Scope& scope, bool adds) {
    Choice& choice = choices_.emplace_back(Choice{scope});
    plan_start(dataset, &choice.scope, adds);
    const Wish wish = scope.wish();
    if (wish.empty()) return;
    for (const std::string& name : wish.names) dataset.names.add_bearers(name, choice.sensors);
    std::ranges::copy_if(wish.ids, std::back_inserter(choice.sensors),
                         [&](SensorId id) { return dataset.find(id) != nullptr; });
    if (!wish.device_words.empty()) plan_search_of_devices(dataset, choice);
    if (wish.all || scope.has_filters() || (wish.class_movers && !dataset.classes.empty()))
      plan_search_of_all(dataset, choice);
    once([&dataset, &choice] {
      std::vector<SensorId>& sensors = choice.sensors;
      std::ranges::sort(sensors);
      sensors.erase(std::unique(sensors.begin(), sensors.end()), sensors.end());
      choice.changes = changes_of(dataset, sensors);
    });
    for_each(choice.sensors, [this, &dataset](SensorId id) { put_sensor(*dataset.find(id)); });
    for_each(choice.changes,
             [this, &dataset](std::size_t place) { put(dataset.label_changes[place]); });
  }

  void plan_search_of_devices(const Dataset& dataset, Choice& choice) {
    for_each(dataset.device_sensors, [this, &dataset, &choice](SensorId id) {
      const auto has_a_word = [&](const auto& labels) {
        tries_ += labels.tags.size();
        return choice.scope.has_a_word(labels.name, labels.tags, labels.installation);
      };
      const auto had_one = [&](std::size_t place) {
        return has_a_word(dataset.label_changes[place].before);
      };
      if (has_a_word(*dataset.find(id)) ||
          std::ranges::any_of(changes_of(dataset, {&id, 1}), had_one))
        choice.sensors.push_back(id);
    });
  }

  void plan_search_of_all(const Dataset& dataset, Choice& choice) {
    const Scope& scope = choice.scope;
    for_each(dataset.sensors, [this, &dataset, &scope, &choice](const Sensor& sensor) {
      ++tries_;
      if (scope.takes_all() || scope.fits_a_filter(sensor.name, sensor.tags) ||
          (scope.takes_class_movers() && has_changed_class(dataset, sensor)))
        choice.sensors.push_back(sensor.id);
    });
    for_each(dataset.label_changes, [this, &scope, &choice](const LabelChange& change) {
      ++tries_;
      if (scope.fits_a_filter(change.before.name, change.before.tags))
        choice.sensors.push_back(change.sensor);
    });
  }

  const StatePtr state_;
  const std::size_t piece_bytes_;
  std::deque<std::function<bool()>> tasks_;  // Each does a little, and says if it has ended.
  std::deque<Choice> choices_;
  Bytes items_;  // Of the next piece.
  std::size_t tries_ = 0;
  std::uint64_t previous_ = 0;
  const Schema* schema_ = nullptr;  // Of the last row.
};

SnapshotWriter::SnapshotWriter(StatePtr state, const SnapshotOrder& order, std::size_t piece_bytes,
                               std::function<Bytes()> notes)
    : impl_(std::make_unique<Impl>(std::move(state), order, piece_bytes, std::move(notes))) {}

SnapshotWriter::~SnapshotWriter() = default;

std::optional<SharedBytes> SnapshotWriter::step() { return impl_->step(); }

bool SnapshotWriter::is_done() const { return impl_->is_done(); }

std::vector<SharedBytes> snapshot_of(StatePtr state) {
  std::vector<SharedBytes> pieces;
  for (SnapshotWriter writer(std::move(state), {}, usual_piece_bytes); !writer.is_done();) {
    if (std::optional<SharedBytes> piece = writer.step()) pieces.push_back(std::move(*piece));
  }
  return pieces;
}

}  // namespace freezeframe::directory
