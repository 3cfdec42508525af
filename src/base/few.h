// Containers that keep their usual few items inside their owner. A node's caches are cold at each
// batch, so every further piece of the heap that a turn touches is another wait for memory.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

namespace freezeframe {

template <class Item, std::size_t usual>
using Few = boost::container::small_vector<Item, usual>;

// Unlike in a std::map, adding or erasing an entry moves the others.
template <class Key, class Value, std::size_t usual>
using FewByKey = boost::container::small_flat_map<Key, Value, usual>;

template <class Container, class Unwanted>
void erase_where(Container& container, Unwanted unwanted) {
  for (auto item = container.begin(); item != container.end();)
    item = unwanted(*item) ? container.erase(item) : std::next(item);
}

// Starts to fetch all of an object, so that the waits for its parts overlap.
template <class Object>
void prefetch_whole(const Object& object) {
  constexpr std::size_t cache_line = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (std::size_t at = 0; at < sizeof object; at += cache_line) __builtin_prefetch(bytes + at);
}

}  // namespace freezeframe
