// A file's row gives way to its sensor's own record of that time. If the sensor has moved, the two
// may be in different groups, and only a reader hears both. So it shows the rows that a read could
// give to all of the sensor's groups, and then reads again without those that any has a rival of.
//
// A row's fate depends only on the revision. Every group keeps a late record for as long as a row
// that it could displace, wherever that row is, so expiry does not change it either.
#pragma once

#include "reader/gatherer.h"

namespace freezeframe::reads {

// False for the final view, and for the queries that `find_given_way` itself makes.
bool may_show_file_rows(const Query& query);

// What to ask the query again with. Empty if its answers stand.
using RowsGivenWay = std::optional<std::vector<GivenWay>>;

// `parts` are the query's answers so far, and `moved` rises.
void find_given_way(Gatherer& gatherer, const Query& query, std::vector<SensorId> moved,
                    const Parts& parts, const ReadTerms& terms,
                    std::function<void(Result<RowsGivenWay>)> done);

}  // namespace freezeframe::reads
