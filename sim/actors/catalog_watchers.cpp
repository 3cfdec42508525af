#include "actors/catalog_watchers.h"

#include "check/catalog_part.h"
#include "directory/directory_client.h"

namespace freezeframe::sim {

class CatalogWatchers::Client final : public Machine {
 public:
  Client(CatalogWatchers& watchers, Process& process, std::vector<NodeId> nodes, bool takes_log)
      : watchers_(watchers), client_(process, std::move(nodes), watchers.random_.next()) {
    if (takes_log) {
      client_.keep(directory::Follower::Keeps::every_entry);
    } else {
      wishes_ = std::make_shared<directory::Wishes>(watchers.random_.pick({0, 3, 30}), false);
      client_.go_by(wishes_);
    }
  }

  void on_message(Peer from, Message&& message, Now now) override {
    client_.on_message(from, std::move(message), now);
  }
  void on_disconnect(Peer peer, Now now) override { client_.on_disconnect(peer, now); }

  Uptime on_turn(Now now) override {
    if (!client_.busy() && next_at_ == never) {
      REQUIRE(!client_.trouble(), "a watcher cannot go on: {}", client_.trouble()->message);
      report();
      next_at_ = now.steady + watchers_.random_.any_scale(10ms, wishes_ ? 1s : 100ms);
    }
    if (now.steady >= next_at_) {
      next_at_ = never;
      if (wishes_ && filters_.size() < 4 && watchers_.random_.one_in(2)) wish_for_more();
      client_.refresh(now);
    }
    return std::min(client_.on_turn(now), next_at_);
  }

 private:
  // In the terms of CatalogChanges.
  void wish_for_more() {
    Random& random = watchers_.random_;
    const std::string name = fmt::format("request-{}", 1 + random.below(40));
    filters_.push_back(random.pick<SensorFilter>({{{name}},
                                                  {{name + "*"}},
                                                  {{"*" + name.substr(name.size() - 1)}},
                                                  {{}, {{"changed_by", name}}}}));
    wishes_->add("live", directory::wish_for(filters_.back()));
  }

  void report() {
    if (wishes_) {
      watchers_.uncompared_.push_back({client_.snapshot(), filters_});
    } else {
      watchers_.take_log(client_.kept().entries);
    }
    watchers_.compare();
  }

  CatalogWatchers& watchers_;
  directory::DirectoryClient client_;
  std::shared_ptr<directory::Wishes> wishes_;
  std::vector<SensorFilter> filters_;
  Uptime next_at_ = long_ago;
};

CatalogWatchers::CatalogWatchers(Cluster& cluster)
    : cluster_(cluster), random_(cluster.world().random()) {
  for (const bool takes_log : {true, false}) {
    const auto program = [this, takes_log](Process& self) {
      std::vector<NodeId> nodes;
      for (const Process* node : cluster_.nodes()) nodes.push_back(*node->node());
      return std::make_unique<Client>(*this, self, std::move(nodes), takes_log);
    };
    cluster.add_client(takes_log ? "auditor" : "watcher", program).start();
  }
}

void CatalogWatchers::take_log(const std::vector<SharedBytes>& entries) {
  if (entries.size() < by_version_.size()) return;
  const std::vector<SharedBytes> plain = directory::unpacked(entries);
  while (by_version_.size() <= plain.size()) {
    Catalog next = by_version_.back();
    const Result<directory::Entry> entry =
        deserialize<directory::Entry>(plain[next.version].span());
    REQUIRE(entry && apply_entry(*entry, next), "entry {} does not apply", by_version_.size());
    by_version_.push_back(std::move(next));
  }
}

void CatalogWatchers::compare() {
  std::erase_if(uncompared_, [this](const Seen& seen) {
    const std::uint64_t version = seen.catalog->version;
    if (version >= by_version_.size()) return false;
    const std::string found = difference(*seen.catalog, by_version_[version], seen.filters);
    REQUIRE(found.empty(), "a watcher's catalogue of version {} is wrong in {}", version, found);
    ++comparisons_;
    return true;
  });
}

}  // namespace freezeframe::sim
