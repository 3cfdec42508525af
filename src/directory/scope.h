// Which sensors a client holds of a large dataset.
//
// It holds each sensor whose labels are in its scope, or ever were, with all that sensor's changes.
// So within the scope, a name or a pattern means at every instant what it does in the whole
// catalogue. A client never lets go of a sensor, and so may hold others too.
#pragma once

#include <mutex>

#include "freezeframe/catalog.h"

namespace freezeframe::directory {

// The sensors that any one of its terms takes.
struct Wish {
  bool all = false;
  std::vector<std::string> names;
  std::vector<SensorId> ids;
  std::vector<SensorFilter> filters;      // Each has at most one glob, which is a pattern.
  std::vector<std::string> device_words;  // As `devices::words_of` gives them.
  bool class_movers = false;              // Those that have been in more than one class.

  bool empty() const;
  void add(const Wish& more);
};

// All that the filter may select, at any instant.
Wish wish_for(const SensorFilter& filter);

// The kin and the namesakes of the devices' sensors that are held. Those may have further ones.
Wish wish_for_kin(const Dataset& dataset);

// Its copies share nearly everything.
class Scope {
 public:
  Scope() = default;
  explicit Scope(const Wish& wish) { add(wish); }

  // One that would be too costly to send or to match becomes all.
  void add(const Wish& wish);

  Wish wish() const;
  Wish lacking(const Wish& wish) const;

  bool takes_all() const { return all_; }
  bool takes_class_movers() const { return class_movers_; }
  bool has_filters() const { return !filters_.empty(); }

  // Of a sensor that has or had these labels.
  bool takes(SensorId id, const auto& labels) const {
    return all_ || ids_.find(raw(id)) != nullptr || names_.contains(labels.name) ||
           fits_a_filter(labels.name, labels.tags) ||
           has_a_word(labels.name, labels.tags, labels.installation);
  }
  bool fits_a_filter(const std::string& name, const std::vector<Tag>& tags) const;
  bool has_a_word(const std::string& name, const std::vector<Tag>& tags,
                  const Installation& installation) const;

 private:
  struct Texts {
    bool contains(std::string_view text) const;
    void add(const std::string& text);

    SharedVector<std::string> list;
    SharedIndex index;
  };

  bool has_filter(const SensorFilter& filter) const;

  bool all_ = false;
  bool class_movers_ = false;
  Texts names_;
  Texts words_;
  SharedVector<SensorId> ids_;  // Each at its own index.
  std::vector<SensorFilter> filters_;
  std::size_t bytes_ = 0;
};

// The part of the wish of which this catalogue may lack sensors.
Wish lacking(const Dataset& dataset, const Wish& wish);

// For a catalogue that still lacks some, once the directory has been asked.
tl::unexpected<Error> not_fetched();

// What a client has asked for so far. Any thread may use it.
class Wishes {
 public:
  struct Asked {
    std::string dataset;
    Wish wish;
  };

  // With `counts`, each group's `loads` and `in_service` stay exact.
  explicit Wishes(CatalogUse use, bool counts = false);
  Wishes(std::uint64_t small, bool counts) : small_(small), counts_(counts) {}

  void add(const std::string& dataset, const Wish& wish);

  // A dataset that has been named is held whole while it has no more than this many items.
  std::uint64_t small() const { return small_; }
  bool counts() const { return counts_; }

  std::map<std::string, Scope> scopes() const;
  std::vector<Asked> since(std::size_t count) const;  // In the order in which they were added.

 private:
  const std::uint64_t small_;
  const bool counts_;
  mutable std::mutex mutex_;
  std::map<std::string, Scope> scopes_;
  std::vector<Asked> asked_;
};

}  // namespace freezeframe::directory
