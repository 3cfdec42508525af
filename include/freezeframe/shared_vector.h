// A vector whose copies share whatever neither has changed. A snapshot of a large catalogue then
// costs little to take, to follow with a change, or to drop. It may have gaps, which take no room.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <iterator>
#include <memory>
#include <numeric>
#include <stdexcept>
#include <string_view>
#include <vector>

namespace freezeframe {

// Different copies may be used by different threads.
template <class T>
class SharedVector {
 public:
  // It passes over gaps.
  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming): the standard library asks for these.
    using iterator_category = std::forward_iterator_tag;
    using value_type = T;
    using difference_type = std::ptrdiff_t;
    using pointer = const T*;
    using reference = const T&;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    Iterator(const SharedVector& items, std::size_t index)
        : items_(&items), index_(items.first_held(index)) {}

    const T& operator*() const { return (*items_)[index_]; }
    const T* operator->() const { return &**this; }
    Iterator& operator++() { return *this = {*items_, index_ + 1}; }
    Iterator operator++(int) {
      const Iterator before = *this;
      ++*this;
      return before;
    }
    bool operator==(const Iterator&) const = default;

   private:
    const SharedVector* items_ = nullptr;
    std::size_t index_ = 0;
  };

  std::size_t size() const { return size_; }  // With its gaps.
  std::size_t held() const { return held_; }  // Without them.
  bool empty() const { return size_ == 0; }

  // Null in a gap, and past the end.
  const T* find(std::size_t index) const {
    const Chunk* chunk = chunk_of(index);
    if (chunk == nullptr) return nullptr;
    const std::size_t place = chunk->place_from(index % chunk_size);
    return chunk->has(place, index % chunk_size) ? &chunk->items[place] : nullptr;
  }

  // These throw `std::out_of_range` where `find` gives null.
  const T& at(std::size_t index) const {
    const T* item = find(index);
    if (item == nullptr) throw std::out_of_range("a SharedVector has no such item");
    return *item;
  }
  const T& operator[](std::size_t index) const { return at(index); }
  const T& front() const { return at(0); }
  const T& back() const { return at(size_ - 1); }

  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size_}; }

  // The reference from any of these lasts until this vector is next copied or given an item.
  T& edit(std::size_t index) {
    Chunk& chunk = own_chunk(index);
    const std::size_t place = chunk.place_from(index % chunk_size);
    return chunk.items.at(chunk.has(place, index % chunk_size) ? place : chunk_size);
  }
  T& push_back(T item) { return put(size_, std::move(item)); }
  T& put(std::size_t index, T item) {
    Chunk& chunk = own_chunk(index);
    auto& [items, offsets] = chunk;
    const std::size_t offset = index % chunk_size;
    const std::size_t place = chunk.place_from(offset);
    if (chunk.has(place, offset)) return items[place] = std::move(item);
    if (!offsets.empty() || place != offset) {
      if (offsets.empty()) {
        offsets.resize(items.size());
        std::iota(offsets.begin(), offsets.end(), std::uint16_t{0});
      }
      offsets.insert(offsets.begin() + static_cast<std::ptrdiff_t>(place),
                     static_cast<std::uint16_t>(offset));
    }
    ++held_;
    grow_to(index + 1);
    return *items.insert(items.begin() + static_cast<std::ptrdiff_t>(place), std::move(item));
  }

  // Adds a gap at the end.
  void grow_to(std::size_t size) { size_ = std::max(size_, size); }

  // Visits each item that is new or changed since `earlier` was copied, and some neighbours.
  template <class Visit>
  void for_each_change(const SharedVector& earlier, Visit visit) const {
    for (std::size_t shelf = 0; shelf < shelves_.size(); ++shelf) {
      if (!shelves_[shelf] ||
          (shelf < earlier.shelves_.size() && shelves_[shelf] == earlier.shelves_[shelf]))
        continue;
      for (std::size_t index = shelf * shelf_size; index < (shelf + 1) * shelf_size;
           index += chunk_size) {
        const Chunk* chunk = chunk_of(index);
        if (chunk == nullptr || chunk == earlier.chunk_of(index)) continue;
        for (const T& item : chunk->items) visit(item);
      }
    }
  }

 private:
  static constexpr std::size_t chunk_size = std::bit_ceil((8 << 10) / sizeof(T));
  static constexpr std::size_t chunks_per_shelf = 128;
  static constexpr std::size_t shelf_size = chunk_size * chunks_per_shelf;

  struct Chunk {
    std::vector<T> items;
    std::vector<std::uint16_t> offsets;  // Of each item, rising. Empty if none follows a gap.

    // Of the first item at or past that offset.
    std::size_t place_from(std::size_t offset) const {
      if (offsets.empty()) return std::min(offset, items.size());
      return static_cast<std::size_t>(std::ranges::lower_bound(offsets, offset) - offsets.begin());
    }
    std::size_t offset_at(std::size_t place) const {
      return offsets.empty() ? place : offsets[place];
    }
    bool has(std::size_t place, std::size_t offset) const {
      return place < items.size() && offset_at(place) == offset;
    }
  };
  using Shelf = std::array<std::shared_ptr<Chunk>, chunks_per_shelf>;

  const Chunk* chunk_of(std::size_t index) const {
    const std::size_t shelf = index / shelf_size;
    if (shelf >= shelves_.size() || !shelves_[shelf]) return nullptr;
    return (*shelves_[shelf])[index % shelf_size / chunk_size].get();
  }

  // The first index from this one on that is in no gap, or else the size.
  std::size_t first_held(std::size_t index) const {
    while (held_ != size_ && index < size_) {
      const std::size_t shelf = index / shelf_size;
      if (shelf >= shelves_.size() || !shelves_[shelf]) {
        index = (shelf + 1) * shelf_size;
        continue;
      }
      const std::size_t start = index - index % chunk_size;
      if (const Chunk* chunk = chunk_of(index)) {
        const std::size_t place = chunk->place_from(index - start);
        if (place < chunk->items.size()) return start + chunk->offset_at(place);
      }
      index = start + chunk_size;
    }
    return std::min(index, size_);
  }

  template <class Part>
  static Part& own(std::shared_ptr<Part>& part) {
    // Counting through a second pointer orders the edit after another thread's last use.
    if (!part) {
      part = std::make_shared<Part>();
    } else if (std::shared_ptr<Part>(part).use_count() > 2) {
      part = std::make_shared<Part>(*part);
    }
    return *part;
  }

  Chunk& own_chunk(std::size_t index) {
    if (index / shelf_size >= shelves_.size()) shelves_.resize(index / shelf_size + 1);
    return own(own(shelves_[index / shelf_size])[index % shelf_size / chunk_size]);
  }

  std::vector<std::shared_ptr<Shelf>> shelves_;
  std::size_t size_ = 0;
  std::size_t held_ = 0;
};

// Finds numbers by a hash. Its copies share what they can, and since each number that is added
// splits one bucket (linear hashing), it is never rebuilt.
class SharedIndex {
 public:
  static std::uint32_t hash_of(std::string_view text) {
    return static_cast<std::uint32_t>(std::hash<std::string_view>()(text));
  }

  // Harmless if repeated.
  void add(std::uint32_t hash, std::uint32_t number);

  template <class Visit>
  void for_each(std::uint32_t hash, Visit visit) const {
    if (buckets_.empty()) return;
    for (std::uint32_t next = buckets_[bucket_of(hash)]; next != no_link;) {
      const Link& link = links_[next];
      if (link.hash == hash) visit(link.number);
      next = link.next;
    }
  }

 private:
  static constexpr std::uint32_t no_link = UINT32_MAX;

  struct Link {
    std::uint32_t hash = 0;
    std::uint32_t number = 0;
    std::uint32_t next = no_link;
  };

  std::size_t bucket_of(std::uint32_t hash) const;
  void add_bucket();

  SharedVector<std::uint32_t> buckets_;  // The first link of each.
  SharedVector<Link> links_;
};

}  // namespace freezeframe
