package scim

// descriptions returns the answers that never change, by path.
func descriptions() map[string]any {
	no := object{"supported": false}
	resourceType := object{
		"schemas": []string{coreSchema + "ResourceType"}, "id": "User", "name": "User", "endpoint": "/Users", "schema": userSchema,
		"meta": object{"resourceType": "ResourceType"},
	}
	userName, emails := attribute("userName", "string"), attribute("emails", "complex", attribute("value", "string"), attribute("type", "string"), attribute("primary", "boolean"))
	userName["required"], userName["uniqueness"], emails["multiValued"] = true, "server", true
	schema := object{
		"schemas": []string{coreSchema + "Schema"}, "id": userSchema, "name": "User", "meta": object{"resourceType": "Schema"},
		"attributes": []object{
			userName, attribute("active", "boolean"), attribute("displayName", "string"), emails,
			attribute("name", "complex", attribute("formatted", "string"), attribute("givenName", "string"), attribute("familyName", "string")),
		},
	}
	return map[string]any{
		"/ServiceProviderConfig": object{
			"schemas": []string{coreSchema + "ServiceProviderConfig"}, "meta": object{"resourceType": "ServiceProviderConfig"},
			"patch": object{"supported": true}, "filter": object{"supported": true, "maxResults": maxPage},
			"bulk": object{"supported": false, "maxOperations": 0, "maxPayloadSize": 0}, "changePassword": no, "sort": no, "etag": no,
			"authenticationSchemes": []object{{"type": "oauthbearertoken", "name": "Bearer token", "description": "From `lockbox admin tokens add NAME --role scim`."}},
		},
		"/ResourceTypes": listOf([]any{resourceType}, 1, 1), "/ResourceTypes/User": resourceType,
		"/Schemas": listOf([]any{schema}, 1, 1), "/Schemas/" + userSchema: schema,
		"/Groups": listOf([]any{}, 1, 0), // Directories ask for them when they test a connection.
	}
}

func attribute(name, kind string, parts ...object) object {
	a := object{"name": name, "type": kind, "multiValued": false, "required": false, "caseExact": false, "mutability": "readWrite", "returned": "default", "uniqueness": "none"}
	if parts != nil {
		a["subAttributes"] = parts
	}
	return a
}
