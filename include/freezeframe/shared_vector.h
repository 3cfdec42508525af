// A vector whose copies share whatever neither has changed. A snapshot of a large catalogue then
// costs little to take, to follow with a change, or to drop.
#pragma once

#include <bit>
#include <iterator>
#include <memory>
#include <vector>

namespace freezeframe {

// Different copies may be used by different threads.
template <class T>
class SharedVector {
 public:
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
    Iterator(const SharedVector& items, std::size_t index) : items_(&items), index_(index) {}

    const T& operator*() const { return (*items_)[index_]; }
    const T* operator->() const { return &**this; }
    Iterator& operator++() { return *this = {*items_, index_ + 1}; }
    Iterator operator++(int) { return {*items_, index_++}; }
    bool operator==(const Iterator&) const = default;

   private:
    const SharedVector* items_ = nullptr;
    std::size_t index_ = 0;
  };

  std::size_t size() const {
    return chunks_.empty() ? 0 : (chunks_.size() - 1) * chunk_size + chunks_.back()->size();
  }
  bool empty() const { return chunks_.empty(); }
  const T& operator[](std::size_t index) const {
    return (*chunks_[index / chunk_size])[index % chunk_size];
  }
  const T& at(std::size_t index) const {
    return chunks_.at(index / chunk_size)->at(index % chunk_size);
  }
  const T& front() const { return chunks_.front()->front(); }
  const T& back() const { return chunks_.back()->back(); }
  Iterator begin() const { return {*this, 0}; }
  Iterator end() const { return {*this, size()}; }

  // The reference lasts until this vector is next copied or grows.
  T& edit(std::size_t index) { return own(index / chunk_size)[index % chunk_size]; }

  T& push_back(T item) {
    if (size() % chunk_size == 0) chunks_.push_back(std::make_shared<Chunk>());
    return own(chunks_.size() - 1).emplace_back(std::move(item));
  }

  // Visits each item that is new or changed since `earlier` was copied, and some neighbours.
  template <class Visit>
  void for_each_change(const SharedVector& earlier, Visit visit) const {
    for (std::size_t chunk = 0; chunk < chunks_.size(); ++chunk) {
      if (chunk < earlier.chunks_.size() && chunks_[chunk] == earlier.chunks_[chunk]) continue;
      for (const T& item : *chunks_[chunk]) visit(item);
    }
  }

 private:
  using Chunk = std::vector<T>;

  static constexpr std::size_t chunk_size = std::bit_ceil((8 << 10) / sizeof(T));

  Chunk& own(std::size_t chunk) {
    // Counting through a second pointer orders the edit after another thread's last use.
    if (std::shared_ptr<Chunk>(chunks_[chunk]).use_count() > 2) {
      chunks_[chunk] = std::make_shared<Chunk>(*chunks_[chunk]);
    }
    return *chunks_[chunk];
  }

  std::vector<std::shared_ptr<Chunk>> chunks_;  // All but the last are full, and none is empty.
};

}  // namespace freezeframe
